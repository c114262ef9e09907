// What a stream may go on without, and what a member may forget. An honest origin leaves blocks behind only
// if it has lost them with its disk, has never given a receipt for them, or has saved them beyond a boundary.
// Within the bound, none of those is committed.
#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

// The origin goes on without this block, and so without all that follow it.
void Oracle::abandon(Entry& entry, const Entry& successor) {
  const MemberId origin = entry.origin();
  Trace& trace = world_.trace;
  Stream& stream = world_.chronicle.stream(origin);
  const std::span<Entry*> lost = std::span{stream.chain}.subspan(entry.height() - 1);
  trace.say(Detail::kFaults, "{} replaces its blocks {} to {}", origin, entry.height(),
            lost.back()->height());
  if (record(origin).has_lied || successor.may_be_held) {
    for (Entry* block : lost) block->may_be_held = block->may_be_shown = true;
    return;
  }
  const bool was_saved = std::ranges::any_of(lost, &Entry::acknowledged);
  trace.expect(!was_saved || is_beyond_boundary(entry, *world_.registry.enacted()) ||
                   trace.limit(was_harmed(entry), "saved batches lost with a disk"),
               "no saved batch lost", "{} replaces block {}, although its disk has come to no harm", origin,
               entry.height());
  stream.has_lost_commit |= world_.commits.on_abandoned(entry);
  const bool has_twin = entry.block.header.incarnation == successor.block.header.incarnation;
  trace.expect(
      !has_twin || trace.limit(world_.commits.is_beyond_bound(), "an epoch was reused, beyond the bound"),
      "an honest origin never forks", "{} has signed two blocks {} in one epoch", origin, entry.height());
  stream.has_lost_commit |= world_.commits.is_beyond_bound() &&
                            lost.back()->block.header.incarnation >= successor.block.header.incarnation;
}

// Some other branch is of a later epoch, or may be committed, or is the one that the governors have closed.
bool Oracle::may_be_orphan(const Entry& entry) {
  if (is_beyond_boundary(entry, *world_.registry.enacted())) return true;
  const std::optional<ledger::StreamEnd> end =
      ledger::Withdrawals::of(*world_.registry.enacted(), entry.origin()).end;
  return std::ranges::any_of(world_.chronicle.stream(entry.origin()).entries, [&](const Entry& other) {
    return !other.descends_from(entry) && !entry.descends_from(other) &&
           ((other.block.header.opens_epoch &&
             other.block.header.incarnation > entry.block.header.incarnation) ||
            world_.commits.may_be_committed(other) ||
            (end && end->tip.hash == other.tip.hash && entry.height() <= other.height() &&
             !world_.commits.may_be_committed(entry)));
  });
}

// A quorum has stored it, so it is as safe as a commit.
bool Oracle::may_have_forgotten(const Deed& deed) {
  const auto undoes_it = [&](const Record::Lapse& lapse) {
    return lapse.at >= deed.began && lapse.back_to <= deed.ended;
  };
  return std::ranges::any_of(record(deed.member).lapses, undoes_it) &&
         world_.trace.limit(world_.commits.is_beyond_bound(), "a consumer was forgotten, beyond the bound");
}

}  // namespace tallyrun::sim::fault
