#pragma once

#include <span>
#include <string>

#include "sim/flow/score.h"

namespace tallyrun::sim::flow {

// A table with a line for each run, which says where it missed the promise. Below it, how many runs fell
// under half of their optimum, and how many of those with at most 1% loss on every path kept the promise:
// 90% of the optimum, 85% of each origin's fair rate, no preference for small batches, and a p99 under two
// round trips.
std::string summarise(std::span<const scenario::Scenario> scenarios, std::span<const Figures> scores);

}  // namespace tallyrun::sim::flow
