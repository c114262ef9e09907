#include "multicast/planning/relay_planner.h"

namespace tallyrun::multicast {

void RelayPlanner::solve(bool retiring, Instant now) {
  recent_rates_ = {rates_.rate, recent_rates_[0], recent_rates_[1]};
  plan_.rate_announced = std::ranges::min(recent_rates_);

  const auto members = static_cast<double>(context_.group.members.size());
  const bool may_meet = plan_.is_hub || retries_.affords(members * RetryBudget::kHandshake, now);
  plan_.is_hub = election_.is_hub(rates_.total, may_meet, now);
  plan_.meeting = election_.is_meeting(now);
  plan_.stranded = election_.is_stranded();
  plan_.offered = context_.settings.relaying && !retiring && can_relay(now) ? rates_.relay_capacity : Rate{};
}

bool RelayPlanner::can_relay(Instant now) const {
  // A member that has just come back has not heard of all its receivers yet.
  const bool newcomer = now - rates_.isolated_at < context_.timing.news_delay();
  if (newcomer || context_.reaches_few || plan_.meeting) return false;
  if (rates_.relay_capacity <= ReceiverFloor::kTrickle) return false;  // its own stream takes all
  // Relaying frees the others' uplinks for a muted member's repairs, unless the first hops, which it cannot
  // keep, would take much of its downlink.
  return !context_.report.muted || rates_.relay_capacity <= context_.report.intake / 4;
}

}  // namespace tallyrun::multicast
