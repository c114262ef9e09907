// Watches one site's node through its Status, across restarts.
#pragma once

#include "sim/flow/node.h"
#include "sim/flow/record.h"

namespace tallyrun::sim::flow {

class Observer {
 public:
  Observer(std::size_t site, std::size_t site_count);

  // Looks at the node's memory now and then, since a peak can fall between two samples.
  void glance(const Node& node, Duration now);
  void before_crash(const Node& node, Duration now);
  // Adds what the node says. Null: it is down.
  void complete(Sample& sample, const Node* node, Duration now);

 private:
  Claims claims_of(const multicast::Status& status);

  std::size_t site_;
  Duration glance_period_;
  Duration next_glance_{};
  std::size_t memory_peak_ = 0;
  Tally earlier_runs_;
  std::vector<double> relay_shares_;
};

}  // namespace tallyrun::sim::flow
