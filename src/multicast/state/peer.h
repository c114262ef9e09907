// What this node knows about another member. Each piece has one writer, which is handed only that piece.
#pragma once

#include "measure/core_congestion.h"
#include "measure/path.h"
#include "measure/path_mtu.h"
#include "multicast/state/misconduct.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::multicast {

// What it last said.
struct Reported {
  Report report;
  // What it says of this node, which counts only as far as it is vouched for. See Heartbeat.
  Rate uplink_recalled;
  Offset held_end = 0;
  Instant reported = kLongAgo;
  bool hears_us = false;  // as of that report
  bool follows_us = false;
  bool in_lull = false;
  // From its last round, receipt or heartbeat. Origins steer by the sum; receivers wait only for the queue.
  Duration relay_queue{}, relay_penalty{};
  double relay_load = 0;
  Instant relay_heard = kLongAgo;
  Instant uplink_fell = kLongAgo;  // when it last reported a far narrower one than before

  void on_heartbeat(const Heartbeat& heartbeat, bool echoes_us, Instant now) {
    const RelayTerms terms = heartbeat.report.terms.value_or(RelayTerms{});
    const bool has_fallen = heartbeat.report.uplink < report.uplink * 0.75;
    *this = {heartbeat.report,
             heartbeat.uplink_recalled,
             heartbeat.held_end,
             now,
             echoes_us,
             heartbeat.follows,
             heartbeat.in_lull,
             terms.queue,
             terms.penalty,
             terms.load,
             now,
             has_fallen ? now : uplink_fell};
  }
  void on_receipt(const RelayReceipt& receipt, Instant now) {
    relay_queue = receipt.queue;
    relay_penalty = receipt.penalty;
    relay_heard = now;
  }
  void on_relay_state(const RelayState& state, Instant now) {
    relay_queue = state.queue;
    relay_load = state.load;
    relay_heard = now;
  }
};

// What Links has measured of the way to it.
struct Measured {
  Instant heard = kLongAgo;      // any datagram straight from it
  Instant missed = kLongAgo;     // when one was last found to be missing
  Instant restarted = kLongAgo;  // when its present run replaced another
  Rate uplink_before;            // its last report of it before it restarted
  measure::Path path;
  measure::CoreCongestion core;
};

// What MtuDiscovery knows of the datagrams that pass.
struct Sizes {
  measure::PathMtu mtu;               // of the way there
  std::size_t mtu_useful = SIZE_MAX;  // with the two members' links
  std::size_t datagram_largest = 0;   // from it, since our last heartbeat to it
  std::int64_t datagrams_missed = 0;  // likewise; negative if some were reported that were only late
};

struct Peer : Reported, Measured, Sizes {
  // From the group.
  MemberId id{};
  bool in_group = false;
  double weight = 1;
  bool votes = false;
  bool is_served_first = false;  // by every relay, ahead of its queue, since it is one of a few voters
  // Written through Conduct.
  Misconduct misconduct;
};

}  // namespace tallyrun::multicast
