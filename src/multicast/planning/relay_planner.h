// Decides, once in each heartbeat, whether this node relays for others.
#pragma once

#include "multicast/members/hubs.h"
#include "multicast/planning/planner.h"
#include "multicast/state/retry_budget.h"

namespace tallyrun::multicast {

struct RelayPlan {
  Rate offered;                                            // by a hub: its relay's capacity, or nothing
  bool is_hub = false, meeting = false, stranded = false;  // see Report
  Rate rate_announced;  // as much of our rate as the other origins have had time to plan with
};

class RelayPlanner {
 public:
  RelayPlanner(const Context& context, const Plan& rates, const RetryBudget& retries, Random& random)
      : context_{context}, rates_{rates}, retries_{retries}, election_{context, random} {}

  const RelayPlan& plan() const { return plan_; }
  void solve(bool retiring, Instant now);

 private:
  bool can_relay(Instant now) const;

  const Context& context_;
  const Plan& rates_;
  const RetryBudget& retries_;
  HubElection election_;
  RelayPlan plan_;
  std::array<Rate, 3> recent_rates_{};  // of as many heartbeats as the others take to slow down for it
};

}  // namespace tallyrun::multicast
