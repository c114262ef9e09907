#include "custody/checking/void_blocks.h"

#include "base/try.h"
#include "custody/checking/void_tail.h"

namespace tallyrun::custody {
namespace {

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

void VoidBlocks::look_for(MemberId origin, std::uint64_t height) {
  if (origin != context_.self && height <= replicator_.taken(origin).height)
    streams_[origin].suspect = height;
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
    if (book_.is_refuted(origin)) {
      end_doubt(origin);
    } else if (stream.suspect && !keeper_.has_forked(origin) && !commits_.is_halted(origin)) {
      // What a halted stream holds is evidence.
      examine_replica(origin);
    }
  }
}

void VoidBlocks::examine_replica(MemberId origin) {
  Stream& stream = streams_[origin];
  if (!replicator_.idle(origin) && context_.archive.extent(origin).end.height < *stream.suspect) return;
  stream.is_reading = true;
  VoidTail::Question question{origin, *stream.suspect, stream.seen,
                              lineages_.ancestors(context_.last_tip_of(origin)),
                              feed_.stream(origin).unmended};
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, question = std::move(question)] {
        return find_void_tail(archive, question);
      },
      [this, origin, &stream, roster = context_.roster, taken = replicator_.taken(origin),
       height = *stream.suspect](const absl::StatusOr<VoidTail>& tail, Instant now) {
        stream.is_reading = false;
        if (!tail.ok() || roster != context_.roster || stream.suspect != height) return;
        const bool is_unchanged =
            replicator_.idle(origin) && replicator_.taken(origin) == taken && book_.of(origin) == stream.seen;
        if (!tail->cut && !tail->unproven) stream.suspect.reset();
        // That a lower block stands says nothing of those above.
        if (!stream.suspect && stream.is_unproven && height < taken.height) {
          stream.suspect = taken.height;
          return;
        }
        tail->unproven ? await_proof(origin, *tail->unproven, now) : end_doubt(origin);
        if (tail->cut && is_unchanged) give_up(origin, *tail->cut, now);
      });
}

void VoidBlocks::end_doubt(MemberId origin) {
  streams_[origin].is_unproven = false;
  lineages_.doubt(origin, std::nullopt);
  feed_.set_dispute(origin, Feed::Ground::kUnprovenEnd, std::nullopt);
}

void VoidBlocks::await_proof(MemberId origin, const ledger::Tip& after, Instant now) {
  streams_[origin].is_unproven = true;
  lineages_.doubt(origin, after.height);
  lineages_.trace(origin, after, context_.last_tip_of(origin), now);
  const std::string text = fmt::format(
      "a recovery of {} has gone on without the batches that this node holds from {} on; they stand only if "
      "they lead to the end that the roster names, and nobody has supplied that yet",
      context_.name_of(origin), after.next_sequence);
  if (feed_.set_dispute(origin, Feed::Ground::kUnprovenEnd, text)) outbox_.warn("void", origin, text);
}

void VoidBlocks::give_up(MemberId origin, const ledger::Tip& after, Instant now) {
  const ledger::Tip end = context_.archive.extent(origin).end;
  if (after.offset >= end.offset || !commits_.allows_cut(origin, after, now)) return;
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
