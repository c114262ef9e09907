// Chooses through whom this origin sends, and on what terms this node relays for others. Each call is one
// step of an iteration that all nodes run together (plan/relay_shares.h), so there is one in each heartbeat.
#pragma once

#include "multicast/members/hubs.h"
#include "multicast/planning/planner.h"
#include "multicast/state/retry_budget.h"

namespace tallyrun::multicast {

struct RelayPlan {
  std::vector<plan::RelayShare> shares;                    // with this node itself for the direct part
  RelayTerms terms;                                        // offered only by a hub
  bool is_hub = false, meeting = false, stranded = false;  // see Report
  bool meets_everyone = false;                             // as a hub, or since the relays are full
  Rate rate_announced;    // as much of our rate as the relays have had time to hear of
  Rate rate_sure;         // as much of that as no false report can have added to
  bool has_room = false;  // for second copies, with slack left on every link

  double share_of(MemberId relay) const { return plan::share_of(shares, relay); }
};

class RelayPlanner {
 public:
  RelayPlanner(const Context& context, const Plan& rates, const RetryBudget& retries, Random& random)
      : context_{context}, rates_{rates}, retries_{retries}, election_{context, random} {}

  const RelayPlan& plan() const { return plan_; }
  // `planned_by_others`: what they will send through our relay.
  void solve(Rate planned_by_others, double block_bytes_usual, bool retiring, Instant now);

 private:
  void follow_usual_figures(double block_bytes_usual);
  std::vector<plan::RelayOffer> offers(double spread, Instant now) const;
  void choose_relays(const plan::OwnRelay& own, double load, bool may_meet, Instant now);
  void set_price(Rate planned_by_others, Instant now);

  const Context& context_;
  const Plan& rates_;
  const RetryBudget& retries_;
  HubElection election_;
  RelayPlan plan_;
  std::array<Rate, 3> recent_rates_{};  // of as many heartbeats as a plan takes to come back as a pressure
  // Without the noise of arrivals, which relay shares should not follow.
  Rate usual_rate_, usual_total_;
  double usual_block_length_ = 0;
};

}  // namespace tallyrun::multicast
