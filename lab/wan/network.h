// The model of the network. It does no I/O, and time is passed in.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "base/random.h"
#include "lab/wan/link.h"
#include "lab/wan/timetable.h"
#include "lab/wan/topology.h"
#include "scenario/loss.h"

namespace tallyrun::lab::wan {

// One thread sends for a site and one receives for it. Conditions may be changed from any.
class Network {
 public:
  struct Path {
    std::atomic<Duration> delay{};
    std::atomic<double> loss = 0;
    std::atomic<Duration> jitter{};
    std::atomic<Link*> bottleneck = nullptr;
    std::atomic<bool> cut = false;
    std::uint32_t mtu = 0;
  };

  explicit Network(const Topology& topology);

  // Carries what a site sent between `earliest` and `now` over its uplink and the core. What gets through
  // is added to `flights`, each due at its downlink.
  void send(std::size_t from, Packet packet, Instant earliest, Instant now, std::vector<Flight>& flights);
  // Carries a flight that is due over the downlink. If any of it gets through, it is then due at its site.
  [[nodiscard]] bool receive(Flight& flight);

  Link& uplink(std::size_t site) { return uplinks_[site]; }
  Link& downlink(std::size_t site) { return downlinks_[site]; }
  Path& path(std::size_t from, std::size_t to) { return paths_[from * uplinks_.size() + to]; }
  void limit_path(std::size_t from, std::size_t to, Rate rate);
  void set_loss(double chance) {
    for (Path& each : paths_) each.loss = chance;
  }
  void set_jitter(Duration most) {
    for (Path& each : paths_) each.jitter = most;
  }

 private:
  struct alignas(64) Dice {
    Random random;
  };

  // What a path's sender changes with every packet. Its receiver reads the Path, and would lose it each time.
  struct Trail {
    scenario::LossChain losses;
    Instant last_due = kLongAgo;
  };

  std::size_t segments_together(std::size_t from, std::size_t to, const Packet& packet);
  void cross_core(Flight flight, std::vector<Flight>& flights);

  Duration buffer_;
  std::size_t mtu_;
  double loss_burst_;
  bool jitter_in_order_;
  std::size_t coalesced_max_;
  std::deque<Link> uplinks_;
  std::deque<Link> downlinks_;
  std::vector<Dice> dice_;  // One for each sender, so that its losses follow from the seed.
  std::vector<Path> paths_;
  std::vector<Trail> trails_{paths_.size()};
  std::mutex bottlenecks_mutex_;
  std::deque<Link> bottlenecks_;
};

}  // namespace tallyrun::lab::wan
