// A host that is short of CPU wakes late anyway. It saves work by waking less often and by sending longer
// trains and larger blocks. And it sends further ahead, so that its uplink has something to do meanwhile.
// See journal/a-late-host.md and journal/host-backpressure.md.
#pragma once

#include "base/rate.h"
#include "multicast/state/timing.h"

namespace tallyrun::multicast {

// `buffer`: what the uplink's can be trusted to hold. A queue on top of the slack must still show in it.
inline void allow_for_lateness(Timing& timing, Duration buffer, Rate downlink, std::size_t members) {
  constexpr double kTurnBytesMax = 256 << 10;  // so that a turn's datagrams fit the socket and the cache
  constexpr int kTurnsPerLateness = 3;
  constexpr double kStretchMax = 4;          // then a round is as long as the relay's queue
  constexpr double kMembersPerStretch = 15;  // among few members, trains and blocks are few anyway
  const Duration lateness = timing.lateness.value();
  const Duration room = std::max<Duration>(buffer - timing.link_queue_tolerated(), 0s);
  timing.uplink_slack = std::min({lateness / 2, timing.uplink_slack_max(), room});

  const Duration longest = std::min(
      {timing.turn_max(), 2 * Timing::kTurnMin + timing.uplink_slack, downlink.time_for(kTurnBytesMax)});
  timing.turn = std::max(Timing::kTurnMin, std::min(lateness / kTurnsPerLateness, longest));
  // On a fast link, where turns stay short, trains and blocks are large already.
  const double most = std::clamp(static_cast<double>(members) / kMembersPerStretch, 1.0, kStretchMax);
  timing.stretch =
      std::clamp(ratio(timing.turn, timing.turn_max()) * ratio(lateness, timing.lateness_usual()), 1.0, most);
}

}  // namespace tallyrun::multicast
