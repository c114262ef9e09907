// Every delay that the multicast chooses, as a part of the network's largest round trip. The promise is
// two round trips, of which distance takes up to one; these share out the other.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "measure/lateness.h"

namespace tallyrun::multicast {

struct Timing {
  // Below this, scheduling noise would be mistaken for the network's doing.
  static constexpr Duration kRoundTripMin = 100ms;
  static constexpr Duration kRoundTripMax = 1s;
  static constexpr Duration kTurnMin = 1ms;

  Duration round_trip_max = 300ms;
  Duration heartbeat = 250ms;
  measure::Lateness lateness;  // this host's own
  // How far apart polls are under traffic.
  Duration turn = kTurnMin;
  // How much more than usual is sent at once after a late poll. It then waits in the uplink's queue.
  Duration uplink_slack{};

  // Enough work in a relay's queue that its uplink seldom idles between bursts.
  Duration relay_queue_target() const { return round_trip_max / 4; }
  // Longer rounds of fan-out make longer trains, which cost fewer system calls.
  Duration fan_out_round() const { return round_trip_max / 16; }
  Duration receipt_interval() const { return round_trip_max / 15; }
  // Silence, beyond the round trip, after which a relay counts as stalled.
  Duration stall() const { return 3 * receipt_interval() + 20ms; }
  // Silence after which a second copy is sent, if the network has room. Never less than a time slice.
  Duration hedge() const { return receipt_interval() + std::max<Duration>(receipt_interval() / 2, 10ms); }
  // What an answer may take on top, from a host that is late by this much. Taking a busy host for a
  // stalled one, and sending again, would make it busier.
  Duration grace(Duration peers_lateness) const {
    return std::min(lateness.value() + 2 * peers_lateness, 4 * round_trip_max);
  }
  // By then an origin has sent another way what it gave us to relay.
  Duration given_up() const { return 2 * stall() + std::min(2 * lateness.value(), 4 * round_trip_max); }
  Duration reordering() const { return round_trip_max / 50; }
  Duration probe_interval() const { return round_trip_max / 10; }
  Duration link_queue_tolerated() const { return std::max<Duration>(round_trip_max / 36, 5ms); }
  Duration relay_softness() const { return round_trip_max / 12; }
  // Between batches of what cannot wait for a heartbeat. It does not grow with a large network's long ones.
  Duration haste() const { return std::min<Duration>(heartbeat / 10, 60ms); }
  // A queue that stays long for this long is no burst: every origin has heard of it, and could have answered.
  Duration standing_queue() const { return 6 * round_trip_max; }
  // How long a member that ignores such news is treated as if it still did.
  Duration penalty() const { return 10 * standing_queue(); }
  Duration liveness() const { return 4 * heartbeat + round_trip_max; }
};

}  // namespace tallyrun::multicast
