#pragma once

#include "measure/core_congestion.h"
#include "measure/path.h"
#include "multicast/state/misconduct.h"
#include "multicast/wire/quota.h"
#include "multicast/wire/report.h"

namespace tallyrun::multicast {

// What every part of the multicast may know about another member.
struct Peer {
  MemberId id{};
  bool in_group = false;
  double weight = 1;

  Report report;
  Rate planned;  // of its stream, through this node
  Instant reported = kLongAgo;
  bool hears_us = false;      // as of that report
  Instant heard = kLongAgo;   // any datagram straight from it
  Instant missed = kLongAgo;  // when one was last found to be missing
  // How long its relay queue was at its last receipt or heartbeat.
  Duration relay_queue{};

  measure::Path path;
  measure::CoreCongestion core;
  Misconduct misconduct;
  Quota favours;
};

}  // namespace tallyrun::multicast
