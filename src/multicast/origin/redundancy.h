// How much parity follows a block. It is spare capacity, spent on the tail of latency: there is none unless
// the network loses datagrams, and less as the links fill. journal/parity.md has the figures.
#pragma once

#include "multicast/origin/send_window.h"
#include "multicast/planning/planner.h"
#include "multicast/state/retry_budget.h"

namespace tallyrun::multicast {

class Redundancy {
 public:
  Redundancy(const Context& context, const Plan& plan, RetryBudget& retries)
      : context_{context}, plan_{plan}, retries_{retries} {}

  void on_plan(Instant now);
  // It may be empty.
  Piece parity_of(const Piece& block, Instant now);

 private:
  bool is_loss_widespread(Instant now) const;

  const Context& context_;
  const Plan& plan_;
  RetryBudget& retries_;
  double part_max_ = 0;  // of a block's bytes
};

}  // namespace tallyrun::multicast
