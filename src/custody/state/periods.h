#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::custody {

// Every period of custody, from the two that the multicast measures. The figures in the comments are for
// a small network that spans the world.
struct Periods {
  // So much of a stream that what a checkpoint costs is nothing beside it.
  static constexpr std::uint64_t kAmpleBytes = 128 << 20;

  // Trimming goes in steps, so it lags the retention by up to one of them.
  static constexpr int kStepsInRetention = 16;

  Duration heartbeat = 250ms;
  Duration round_trip{};

  // Between syncs that nobody waits for, and between rises of the counter: 1 s.
  Duration background() const { return std::max<Duration>(1s, 2 * heartbeat); }
  // Between syncs that somebody waits for: 31 ms.
  Duration hurried() const { return heartbeat / 8; }
  // For a question and its answer, even if only heartbeats carry them: 1.1 s.
  Duration exchange() const { return 2 * heartbeat + 2 * round_trip; }
  // Twice what a renewal takes, which is a rise, a peer's sync and an exchange: 6 s.
  Duration lease() const { return 2 * (2 * background() + exchange()); }
  // Between checkpoints, each of which every member confirms to every other: 4 s or more, and twenty minutes
  // among a thousand members, so that a node has no more to confirm than among sixty. With ample bytes
  // between them, the messages need only the time to arrive.
  Duration checkpoint(Duration retention, std::uint64_t stream_bytes = 0) const {
    constexpr int kHeartbeatsMin = 16;
    const double crowding =
        std::max(1.0, ratio(heartbeat, 1280ms));  // heartbeats slow down as members are added
    const Duration affordable = scaled(heartbeat * kHeartbeatsMin, crowding * crowding);
    return std::max(stream_bytes < kAmpleBytes ? affordable : exchange(), retention / kStepsInRetention);
  }
};

}  // namespace tallyrun::custody
