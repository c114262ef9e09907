// In a large network, the heartbeats between ordinary members would be most of everybody's work. So those are
// rarer, and leases allow for that. See journal/rare-heartbeats.md.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::streams {

// How much longer than the heartbeat's period two such members may go without one: nothing up to 200 members,
// and 25 s among a thousand.
inline Duration lull(Duration heartbeat) {
  constexpr int kGrowth = 8, kHeartbeatsMax = 5;
  return std::clamp<Duration>(kGrowth * (heartbeat - 1s), 0s, kHeartbeatsMax * heartbeat);
}

}  // namespace tallyrun::streams
