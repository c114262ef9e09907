// A wide-area network on one machine, or spread over several. Every packet between two sites goes this way:
//
//   site -> TUN -> uplink queue -> core: cut, MTU, rate, loss, delay, jitter -> downlink queue -> TUN -> site
#pragma once

#include <cstddef>
#include <memory>

#include "absl/status/statusor.h"
#include "lab/wan/counters.h"
#include "lab/wan/site.h"
#include "lab/wan/topology.h"

namespace tallyrun::lab::wan {

// Carries packets on its own threads until it is destroyed. Any thread may call any method.
class Emulator {
 public:
  // Needs gain_network_privileges().
  static absl::StatusOr<std::unique_ptr<Emulator>> start(const Topology& topology);
  ~Emulator();

  // Only one that is on this host has a namespace.
  const Site& site(std::size_t index) const;

  void set_uplink(std::size_t site, Rate rate);
  void set_downlink(std::size_t site, Rate rate);
  void set_loss(double chance);
  void set_jitter(Duration most);

  // A path is one direction of a pair. A cut also takes the packets that are in the core.
  void set_cut(std::size_t from, std::size_t to, bool cut);
  // Packets in the core keep the delay that they had.
  void set_path(std::size_t from, std::size_t to, Duration delay, double loss, Duration jitter);
  // Congests the core: the path gets a drop-tail queue of its own. kUnlimited lifts the limit.
  void limit_path(std::size_t from, std::size_t to, Rate rate);

  LinkCounters uplink_counters(std::size_t site) const;
  LinkCounters downlink_counters(std::size_t site) const;
  // All zero for a path that was never limited.
  LinkCounters path_counters(std::size_t from, std::size_t to) const;
  TrunkCounters trunk_counters() const;
  Lateness lateness() const;

 private:
  struct Parts;
  explicit Emulator(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tallyrun::lab::wan
