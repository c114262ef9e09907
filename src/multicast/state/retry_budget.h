// What a node may spend on work that is not strictly needed, or not yet: requests, parity, announcements,
// early heartbeats and plans, and meeting members that it could do without. Lateness provokes all of those,
// and they all make a host later. So a late host has a budget for them, which shrinks as it gets later.
// Requests have one to themselves, since they alone cannot be done without.
#pragma once

#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

// Costs are in datagrams, whoever has to handle them.
class RetryBudget {
 public:
  static constexpr double kHandshake = 30;

  RetryBudget() { set_rate(kUnlimited, kLongAgo); }
  // It saves up for a second, or for a window of requests. Whatever costs more is out of reach.
  void set_rate(Rate datagrams, Instant now) {
    constexpr double kWindow = 32;
    pacer_.set_rate(datagrams, std::max<Duration>(1s, datagrams.time_for(kWindow)), now);
  }

  bool affords(double cost, Instant now) const { return pacer_.debt(now) <= -cost; }
  Instant affords_at(double cost) const { return pacer_.clear_at(-cost); }
  [[nodiscard]] bool spend(double cost, Instant now) {
    if (!affords(cost, now)) return false;
    pacer_.charge(cost, now);
    return true;
  }
  // For work that is done, and has proved to be waste; or, if negative, to have been needed after all.
  void settle(double cost, Instant now) { pacer_.charge(std::min(cost, -pacer_.debt(now)), now); }

 private:
  Pacer pacer_;
};

}  // namespace tallyrun::multicast
