#pragma once

#include <algorithm>

#include "streams/lull.h"

namespace tallyrun::custody {

// Every period of custody, from those that the multicast measures. The figures in the comments are for
// a small network that spans the world.
struct Periods {
  // Trimming goes in steps, so it lags the retention by up to one of them.
  static constexpr int kStepsInRetention = 16;

  Duration heartbeat = 250ms;
  Duration round_trip{};
  // One member can stretch those two, but not these.
  Duration heartbeat_vouched = heartbeat;
  Duration round_trip_vouched = round_trip;

  // Between syncs that nobody waits for, and between rises of the counter: 1 s.
  Duration background() const { return std::max<Duration>(1s, 2 * heartbeat); }
  // Between writes of the memory, and between notes, that somebody waits for: 31 ms.
  Duration hurried() const { return heartbeat / 8; }
  // Every delivery waits for one, and may take two round trips in all: 9 ms.
  Duration between_replica_syncs() const { return round_trip / 32; }
  // Every delivery waits for one of these too. The pause only spares a quick disk's node some wake-ups: 2 ms.
  Duration between_commit_records() const { return round_trip / 128; }
  // Between rounds of signatures for clients: 75 ms, or 8 ms if the voters are idle or clients pile up.
  Duration between_certificates(bool is_urgent) const {
    return std::max(heartbeat / 32, is_urgent ? 0s : round_trip / 4);
  }
  // For a question and its answer, even if only heartbeats carry them: 1.1 s.
  Duration exchange() const { return 2 * heartbeat + 2 * round_trip; }
  // Twice what a renewal takes, which is a rise, a peer's sync, an exchange and any lull: 6 s. It allows for
  // the slowest member, so this is the one to wait out.
  Duration lease() const { return 2 * (2 * background() + exchange() + streams::lull(heartbeat)); }
  // The one to act under. It is never shorter than in a network that spans the world, unless all leases are.
  // That is still enough for one renewal by the slowest member that there can be.
  Duration own_lease() const {
    constexpr Duration kAcrossTheWorld = 300ms;
    return std::min(lease(),
                    Periods{heartbeat_vouched, std::max(round_trip_vouched, kAcrossTheWorld)}.lease());
  }
  // Between a stream's checkpoints: 4 s or more. Each costs every node a few kilobytes and a weak quorum of
  // signature checks. So a node gets two in a heartbeat however many members there are, unless the stream
  // has grown by so much that the cost is nothing beside it.
  Duration checkpoint(Duration retention, std::size_t members, std::uint64_t grown_bytes = 0) const {
    constexpr std::uint64_t kAmpleBytes = 4 << 20;
    constexpr int kHeartbeatsMin = 16;
    const Duration affordable = heartbeat * std::max(kHeartbeatsMin, static_cast<int>(members / 2));
    return std::max(grown_bytes < kAmpleBytes ? affordable : exchange(), retention / kStepsInRetention);
  }
};

}  // namespace tallyrun::custody
