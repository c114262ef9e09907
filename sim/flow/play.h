// Plays a scenario: one real multicast a site, over a packet-level network, without disks or cryptography.
#pragma once

#include <limits>
#include <set>

#include "scenario/stalls.h"
#include "sim/flow/record.h"

namespace tallyrun::sim::flow {

struct Options {
  std::size_t threads = 1;  // changes nothing but the time that it takes
  bool relaying = true;
  double cores = std::numeric_limits<double>::infinity();  // that all nodes share
  Duration halved_from{}, halved_until{};                  // when they get only half of those
  Duration crowded{};  // the mean wait for a core that other programs cause
  scenario::Stalls stalls;
  std::set<std::size_t> late;  // the only sites that stall, unless it is empty
  Duration drain_max = 30s;
  bool reads_committed = false;  // otherwise a block counts once it is stored, and only voters await votes
  bool is_ordered = false;       // the voters agree on one order, and subscribers read that
};

Record play(const scenario::Scenario& scenario, const Options& options);

}  // namespace tallyrun::sim::flow
