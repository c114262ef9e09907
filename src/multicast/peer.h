#pragma once

#include "measure/core_congestion.h"
#include "measure/path.h"
#include "multicast/members/report.h"
#include "multicast/wire/quota.h"

namespace tallyrun::multicast {

struct Misconduct {
  std::uint64_t altered_chunks = 0, withheld_chunks = 0, malformed_datagrams = 0, excess_requests = 0;
  bool overstates_capacity = false;
  Instant unused_until = kLongAgo;      // we give it nothing to relay
  Instant distrusted_until = kLongAgo;  // and we ignore what it relays for others
};

// What every part of the multicast may know about another member.
struct Peer {
  MemberId id{};
  bool in_group = false;
  double weight = 1;

  Report report;
  Rate planned;  // of its stream, through this node
  Instant reported = kLongAgo;
  bool hears_us = false;     // as of that report
  Instant heard = kLongAgo;  // any datagram straight from it
  // How long its relay queue was at its last receipt or heartbeat.
  Duration relay_queue{};

  measure::Path path;
  measure::CoreCongestion core;
  Misconduct misconduct;
  Quota favours;
};

}  // namespace tallyrun::multicast
