// The most that the edge links can carry, and each origin's fair part of it.
//
// Rates r are sustainable among n sites exactly when
//   r[i] <= uplink[i]                   an origin sends each byte at least once,
//   sum(r) - r[i] <= downlink[i]        a receiver takes in everyone else's bytes,
//   (n - 1) * sum(r) <= sum(uplink)     each byte is uploaded n - 1 times by someone.
#pragma once

#include <span>
#include <vector>

#include "base/rate.h"

namespace tallyrun::plan {

struct Site {
  Rate uplink;
  Rate downlink;
  Rate demand;
  double weight = 1;
  Rate downlink_healed;  // if `downlink` is less only for a while
  bool fetches = false;  // it is sent no copy, and what it fetches is not part of the uplinks
};

// The largest sum of sustainable rates that stay within the demands.
Rate optimum(std::span<const Site> sites);

// Weighted max-min fair rates among those that reach the optimum. Takes O(n log n).
std::vector<Rate> fair_rates(std::span<const Site> sites);

// As fair_rates, but where reaching the optimum would starve an origin (it takes several narrow
// downlinks), each keeps a minimum, at a small cost to the total.
std::vector<Rate> guarded_rates(std::span<const Site> sites);

}  // namespace tallyrun::plan
