#include "custody/checking/void_blocks.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

// Whether a read has shown all that the stream lacks to be gone or false.
bool has_only_proven_damage(const store::Archive& archive, MemberId origin) {
  const std::vector<store::Damage> proven = archive.proven_damage();
  return std::ranges::all_of(archive.unreadable(), [&](const store::Damage& it) {
    return it.origin != origin || std::ranges::count(proven, it) > 0;
  });
}

// Along an honest history incarnations never fall, so all blocks between a cutoff and a void one are void. A
// hostile origin may have put sound ones there. This is the last of them below `high`, or else `low`. A block
// that cannot be read may be one, unless it is damaged and no peer has it, as none has a void one.
absl::StatusOr<std::uint64_t> last_sound(store::Archive& archive, MemberId origin, const Cutoffs& cutoffs,
                                         std::uint64_t low, std::uint64_t high, bool is_unmended) {
  while (--high > low) {
    const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, high);
    if (absl::IsDataLoss(block.status()) && is_unmended && has_only_proven_damage(archive, origin)) continue;
    TALLYRUN_TRY(block);
    if (!cutoffs.void_after(block->header.incarnation, high)) return high;
  }
  return low;
}

// If the block at that height is void: the point from which the stream must be fetched again.
absl::StatusOr<std::optional<ledger::Tip>> find_cut(store::Archive& archive, MemberId origin,
                                                    const Cutoffs& cutoffs, std::uint64_t height,
                                                    bool is_unmended) {
  const store::Extent extent = archive.extent(origin);
  height = std::min(height, extent.end.height);
  if (height <= extent.begin.height) return std::nullopt;
  const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
  TALLYRUN_TRY(block);
  const std::optional<std::uint64_t> cutoff = cutoffs.void_after(block->header.incarnation, height);
  if (!cutoff) return std::nullopt;
  const absl::StatusOr<std::uint64_t> last =
      last_sound(archive, origin, cutoffs, std::max(*cutoff, extent.begin.height), height, is_unmended);
  TALLYRUN_TRY(last);
  if (*last == extent.begin.height) return extent.begin;
  const absl::StatusOr<store::StoredBlock> kept = archive.read_block(origin, *last);
  TALLYRUN_TRY(kept);
  const absl::StatusOr<ledger::Tip> tip = archive.tip_at(origin, kept->range().end);
  TALLYRUN_TRY(tip);
  return *tip;
}

// No promise kept this node from taking what the governors have named, so no certificate takes that back.
absl::StatusOr<std::optional<ledger::Tip>> spare_named(store::Archive& archive, MemberId origin,
                                                       const ledger::Tip& cut, const ledger::Tip& named) {
  const ledger::Tip end = archive.extent(origin).end;
  if (named == end) return std::nullopt;
  if (named.offset <= cut.offset || named.offset >= end.offset) return cut;
  const absl::StatusOr<ledger::Tip> held = archive.tip_at(origin, named.offset);
  if (absl::IsUnavailable(held.status())) return held.status();
  return held.ok() && *held == named ? named : cut;
}

// The incarnation of the last cutoff that excludes a block which the run has adopted, or will write.
absl::StatusOr<ledger::Incarnation> find_overridden(store::Archive& archive, MemberId self,
                                                    const Cutoffs& cutoffs, ledger::Incarnation run) {
  ledger::Incarnation last = 0;
  for (const auto& [cutoff, final] : cutoffs.is_final) {
    const store::Extent log = archive.extent(self);
    const std::uint64_t first = std::max(cutoff.height, log.begin.height) + 1;
    ledger::Incarnation author = run;
    if (first <= log.durable.height) {
      const absl::StatusOr<store::StoredBlock> block = archive.read_block(self, first);
      TALLYRUN_TRY(block);
      author = block->header.incarnation;
    }
    if (cutoff.excludes(author, first)) last = cutoff.incarnation;
  }
  return last;
}

}  // namespace

void VoidBlocks::look_for(const ledger::Seal& seal) {
  if (seal.origin != context_.self && seal.height <= replicator_.taken(seal.origin).height)
    streams_[seal.origin].suspect = seal.height;
}

void VoidBlocks::tick(std::optional<ledger::Incarnation> run) {
  for (const auto& [origin, cutoffs] : keeper_.latest().cutoffs) {
    Stream& stream = streams_[origin];
    if (stream.is_reading || !context_.roster->find_present_or_former(origin)) continue;
    const bool has_changed = std::exchange(stream.seen, cutoffs) != cutoffs;
    if (origin == context_.self) {
      if (has_changed) examined_in_ = 0;
      if (run && *run != examined_in_) examine_log(*run);
      continue;
    }
    if (has_changed) stream.suspect = replicator_.taken(origin).height;
    // What a halted stream holds is evidence.
    if (stream.suspect && !keeper_.has_forked(origin) && !book_.is_refuted(origin)) examine_replica(origin);
  }
}

void VoidBlocks::examine_replica(MemberId origin) {
  Stream& stream = streams_[origin];
  if (!replicator_.idle(origin) && context_.archive.extent(origin).end.height < *stream.suspect) return;
  stream.is_reading = true;
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, cutoffs = stream.seen, height = *stream.suspect,
       named = context_.last_tip_of(origin), is_unmended = feed_.stream(origin).unmended] {
        const auto cut = find_cut(archive, origin, cutoffs, height, is_unmended);
        return cut.ok() && *cut ? spare_named(archive, origin, **cut, named) : cut;
      },
      [this, origin, &stream, roster = context_.roster, taken = replicator_.taken(origin)](const auto& cut,
                                                                                           Instant now) {
        stream.is_reading = false;
        if (!cut.ok() || roster != context_.roster) return;
        if (!*cut) return stream.suspect.reset();
        const bool is_unchanged =
            replicator_.idle(origin) && replicator_.taken(origin) == taken && book_.of(origin) == stream.seen;
        if (is_unchanged) give_up(origin, **cut, now);
      });
}

void VoidBlocks::give_up(MemberId origin, const ledger::Tip& after, Instant now) {
  const ledger::Tip end = context_.archive.extent(origin).end;
  if (after.offset >= end.offset) return;
  outbox_.alarm("void",
                fmt::format("this node holds batches {} to {} of {} that a recovery of that member has "
                            "gone on without, by the word of every member: it gives them up, and a "
                            "ledger that has read them must take them back",
                            after.next_sequence, end.next_sequence - 1, context_.name_of(origin)));
  feed_.take_back(origin, after.next_sequence);
  replicator_.jump(origin, after, now);
  streams_[origin].suspect = after.height;  // an earlier recovery may have gone on without that one
}

void VoidBlocks::examine_log(ledger::Incarnation run) {
  Stream& stream = streams_[context_.self];
  stream.is_reading = true;
  context_.run(
      Executor::kOriginReads,
      [&context = context_, cutoffs = stream.seen, run] {
        return find_overridden(context.archive, context.self, cutoffs, run);
      },
      [this, &stream, run](const absl::StatusOr<ledger::Incarnation>& overridden, Instant now) {
        stream.is_reading = false;
        if (!overridden.ok()) return;
        examined_in_ = run;
        book_.withdraw(*overridden, now);
      });
}

}  // namespace tallyrun::custody
