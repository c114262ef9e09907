#include "custody/trimming/consumer_bound.h"

namespace tallyrun::custody {
namespace {

// What the copy has past the retention, or a little less.
Range backlog(const Context& context, const Ages& ages, const Checkpoints& checkpoints, MemberId origin) {
  const Offset begin = context.archive.extent(origin).begin.offset;
  const ledger::Checkpoint* last = checkpoints.last_within(origin, {.height = ages.height_ripe(origin)});
  return {begin, last != nullptr ? std::max(begin, last->tip.offset) : begin};
}

// As among the voters, every stream gives up the same share.
double share_over_lag(const Context& context, const Ages& ages, const Checkpoints& checkpoints) {
  const std::uint64_t allowed = context.roster->longest_lag_bytes;
  if (allowed == 0) return 0;
  Offset total = 0;
  for (const ledger::Member* member : context.roster->everybody())
    total += backlog(context, ages, checkpoints, member->id).size();
  return total > allowed ? static_cast<double>(total - allowed) / static_cast<double>(total) : 0;
}

std::uint64_t height_at_share(const Checkpoints& checkpoints, MemberId origin, Range backlog, double share) {
  const Offset until = backlog.begin + static_cast<Offset>(static_cast<double>(backlog.size()) * share);
  const ledger::Checkpoint* last = checkpoints.last_within(origin, {.offset = until});
  return last != nullptr && until > backlog.begin ? last->tip.height : 0;
}

}  // namespace

void bound_consumers(const Context& context, const Ages& ages, const FloorTally& tally,
                     Checkpoints& checkpoints, Consumers& consumers, Instant now) {
  const ledger::Roster& roster = *context.roster;
  const Duration own_lag = context.settings.consumer_lag;
  consumers.pass_over_nothing();
  if (consumers.is_empty() || (own_lag == Duration{} && !roster.has_longest_lag())) return;
  const double share = share_over_lag(context, ages, checkpoints);
  for (const ledger::Member* member : roster.everybody()) {
    const MemberId origin = member->id;
    const std::uint64_t by_operator =
        own_lag > Duration{} ? ages.height_held_for(origin, roster.retention + own_lag) : 0;
    const std::uint64_t by_time =
        roster.longest_lag > Duration{} ? ages.height_ripe(origin, roster.longest_lag) : 0;
    const std::uint64_t by_bytes =
        share > 0 ? height_at_share(checkpoints, origin, backlog(context, ages, checkpoints, origin), share)
                  : 0;
    const std::uint64_t by_governors = std::min(std::max(by_time, by_bytes), tally.reached(origin).height);
    const Goal overdue{.height = std::min(checkpoints.settled(origin), std::max(by_operator, by_governors))};
    const ledger::Checkpoint* last = checkpoints.reach(origin, Checkpoints::Use::kOverdue, overdue, now);
    consumers.pass_over(origin, last != nullptr ? last->tip : ledger::Tip{});
  }
}

}  // namespace tallyrun::custody
