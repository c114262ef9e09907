// One site's machine: it wakes the node as the daemon would, and does to it what the scenario says.
#pragma once

#include "engine/link_size.h"
#include "sim/flow/machine.h"
#include "sim/flow/observer.h"
#include "sim/flow/ordering.h"
#include "sim/flow/origin.h"
#include "sim/flow/port.h"
#include "sim/flow/replica.h"
#include "sim/flow/seals.h"

namespace tallyrun::sim::flow {

// What all hosts share.
struct World {
  const scenario::Scenario& scenario;
  bool relaying;
  std::vector<Duration> turning_points, sample_times;
  Core core;
  Machine machine;
  bool awaits_commits, is_ordered;
  std::deque<Stream> streams;
  quorum::Configuration configuration = configuration_of(scenario);
};

class Host {
 public:
  Host(World& world, std::size_t site, std::uint64_t seed);

  void run_window(std::size_t worker);

  Duration take_cpu_time() { return std::exchange(cpu_time_, {}); }
  bool finished_saving() const { return origin_.finished(); }
  std::size_t blocks_accepted() const { return replica_.blocks_accepted(); }
  std::size_t blocks_committed() const { return votes_.blocks_committed(); }
  std::size_t batches_saved() const { return origin_.saved_batches(); }
  std::size_t batches_ordered() const { return ordering_ ? ordering_->batches_ordered() : 0; }
  SiteRecord record() const;

 private:
  Duration next_wake() const;
  void wake(Duration now);
  void send(const Train& train, Duration now);
  void follow_traffic(const Work& work, Duration now);
  void follow_scenario(Duration now);
  void start(Duration now);
  void crash(Duration lost_span, Duration now);
  void take_sample(Duration now);
  Tally tally(Duration now) const;

  World& world_;
  std::size_t site_;
  Random random_;
  Port port_;
  Seals seals_;
  Origin origin_;
  Votes votes_;
  Replica replica_;
  std::optional<Ordering> ordering_;
  Observer observer_;
  std::unique_ptr<Node> node_;                         // null while it is down
  std::optional<engine::LinkSize> uplink_, downlink_;  // of that node
  std::uint64_t bytes_sent_ = 0, bytes_received_ = 0;
  bool paused_ = false;
  bool has_core_ = false;  // it has waited for one, and runs at its next wake
  Duration wake_earliest_{}, gather_until_{}, node_deadline_{}, cpu_time_{};
  std::size_t turns_taken_ = 0, blocks_saved_ = 0;
  std::vector<Sample> samples_;
  Tally tally_;
};

}  // namespace tallyrun::sim::flow
