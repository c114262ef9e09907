#pragma once

#include <algorithm>

#include "streams/lull.h"

namespace tallyrun::custody {

// Every period of custody, from those that the multicast measures. The figures in the comments are for
// a small network that spans the world.
struct Periods {
  // Trimming goes in steps, since a node notes the age of its blocks only so often.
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
  // Between a node's lists of watermarks or of floors: 1 s or more. A list costs each voter a signature
  // check, and some bytes for each stream. So a voter gets two in a heartbeat however many members there are,
  // unless the streams hold so much that the cost is nothing beside it. That grows with the members squared.
  Duration round(Duration retention, std::size_t members, std::uint64_t held_bytes = 0) const {
    constexpr std::uint64_t kAmpleBytesOfEach = 4 << 20, kAmpleBytesOfEachPair = 512 << 10;
    constexpr int kHeartbeatsMin = 4;
    const std::uint64_t ample_bytes = members * std::max(kAmpleBytesOfEach, members * kAmpleBytesOfEachPair);
    const Duration affordable = heartbeat * std::max(kHeartbeatsMin, static_cast<int>(members / 2));
    return std::max(held_bytes < ample_bytes ? affordable : std::min(affordable, exchange()),
                    retention / (2 * kStepsInRetention));
  }
  // The longest that a block stays past its retention, if nobody needs it: the clocks go in steps, and an
  // announcement, a watermark and a floor follow each other.
  Duration trimming_lag(Duration retention, Duration round) const {
    return 3 * std::max(2 * round, retention / kStepsInRetention) + lease();
  }
};

}  // namespace tallyrun::custody
