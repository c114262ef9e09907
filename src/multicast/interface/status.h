// The multicast's view of itself and of the network, for people and for metrics.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/rate.h"
#include "base/version.h"

namespace tallyrun::multicast {

struct MemberStatus {
  MemberId id{};
  bool live = false;         // heard from lately, itself or through another member
  bool direct = false;       // datagrams pass both ways between it and this node
  bool hub = false;          // by its own word
  bool catching_up = false;  // by its own word
  bool absent = false;       // takes in less than the receiver floor, so the origins do not wait for it
  Duration silent_for{};
  Duration round_trip{};  // zero if never measured
  // As the member reports them. Links count whole IP packets; the others count stream bytes.
  Rate uplink, uplink_used, downlink, downlink_used, demand;
  Rate fair_rate;
  double relay_share = 0;  // the part of this node's stream that it lately relayed; for self: sent directly
  Rate relayed_for;        // how much of its stream this node has lately relayed
  bool path_congested = false;
  std::size_t path_mtu = 0;        // the largest IP packet that this node sends to it
  std::uint64_t bytes_behind = 0;  // how much of its stream is known to exist but is not here yet
  // What this node has seen itself; misconduct.h says what it proves.
  std::uint64_t altered_chunks = 0, withheld_chunks = 0, malformed_datagrams = 0, excess_requests = 0;
  std::uint64_t bad_repairs = 0, false_chunks = 0;
  bool policed = false;  // it hands this relay more than its share
  bool overstates_capacity = false, strained = false;
  std::optional<Version> version;              // by its own word, in the last run that was heard
  WireVersion wire_version = kWireVersionMin;  // that this node speaks with it
};

enum class Limit { kDemand, kUplinks, kOwnUplink, kDownlink, kOperator };

// Running totals. Bytes sent count whole IP packets.
struct Counters {
  std::uint64_t control_bytes_sent = 0, first_hop_bytes_sent = 0, fan_out_bytes_sent = 0,
                repair_bytes_sent = 0;
  std::uint64_t bytes_received = 0, chunk_bytes_received = 0, duplicate_bytes = 0, datagrams_lost = 0;
  std::uint64_t repair_requests = 0, rerouted_bytes = 0, stalled_relays = 0;
  std::uint64_t bytes_dropped_for_memory = 0, stale_relay_bytes = 0;
  Duration uplink_time_lost{};  // with data waiting, to turns that came too late to be made up for

  std::uint64_t bytes_sent() const {
    return control_bytes_sent + first_hop_bytes_sent + fan_out_bytes_sent + repair_bytes_sent;
  }
};

struct Status {
  std::vector<MemberStatus> members;  // including this node
  Rate optimum;                       // stream bytes of all origins, on the reported links and demands
  Rate allowance;                     // what this origin may send
  Rate receiver_floor;                // no receiver holds the origins below this
  Limit limit = Limit::kDemand;       // what holds this origin back
  MemberId limiting_member{};         // for kDownlink
  Duration round_trip_max{};
  Duration heartbeat_period{};
  Duration relay_queue{};
  std::size_t memory_bytes = 0;
  Counters counters;
};

}  // namespace tallyrun::multicast
