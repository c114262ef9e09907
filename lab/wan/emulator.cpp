#include "lab/wan/emulator.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <vector>

#include "base/try.h"
#include "base/trial.h"
#include "lab/wan/egress.h"
#include "lab/wan/ingress.h"
#include "lab/wan/network.h"
#include "lab/wan/ticker.h"

namespace tallyrun::lab::wan {
namespace {

// A packet waits half a beat to be read, and as long to be written. With a longer beat, a round trip under
// load would be wrong by over 2 ms.
const Duration kBeat = from_seconds(TRIAL("T_BEAT", 400) / 1e6);
// With 0.9, its threads stood still for over 100 ms at a time on a full machine.
constexpr double kBusyShareHigh = 0.75;

// The most that this host's part of the network can carry.
Rate capacity(const Topology& topology) {
  Rate uplinks, downlinks;
  for (const Access& access : topology.sites) uplinks += access.uplink, downlinks += access.downlink;
  return std::min(uplinks, downlinks) / std::max(1.0, static_cast<double>(topology.placement.hosts.size()));
}

// The sites are divided among so many readers, and as many writers: one for each Gbit/s. All together they
// may take half of the cores.
std::size_t shard_count(const Topology& topology) {
  cpu_set_t allowed;
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  const auto wanted = static_cast<std::size_t>(std::ceil(capacity(topology) / Rate::megabits(1000)));
  const std::size_t affordable = CPU_COUNT(&allowed) / 4;
  return std::max<std::size_t>(1, std::min({wanted, affordable, topology.sites.size()}));
}

// With every link busy and every queue full.
double bytes_in_flight(const Topology& topology) {
  constexpr double kMostWorthReserving = 2e9;
  Duration longest{};
  for (std::size_t from = 0; from < topology.sites.size(); ++from) {
    for (std::size_t to = 0; to < topology.sites.size(); ++to)
      longest = std::max(longest, topology.one_way_delay(from, to));
  }
  const double bytes = capacity(topology).bytes_in(longest + topology.jitter + 2 * topology.buffer);
  return std::min(bytes, kMostWorthReserving);
}

// The device should hold any burst that the uplink's queue would take, so that only the model drops.
int device_queue_length(const Topology& topology, const Access& access) {
  constexpr double kSmallPacket = 100;
  return static_cast<int>(
      std::clamp(access.uplink.bytes_in(topology.buffer) / kSmallPacket, 4096.0, 32000.0));
}

}  // namespace

// Destroyed from the bottom up: threads first, and memory after the packets that use it.
struct Emulator::Parts {
  explicit Parts(const Topology& topology)
      : network{topology}, trunk{topology.placement}, pools(shard_count(topology)) {}

  void start_threads(const Topology& topology) {
    while (egresses.size() < pools.size()) egresses.emplace_back(network, sites);
    for (FramePool& pool : pools) ingresses.emplace_back(network, egresses, trunk, pool);
    // Each site goes to the reader that has the least so far.
    std::vector<Rate> loads(ingresses.size());
    for (std::size_t index = 0; index < sites.size(); ++index) {
      if (!topology.placement.is_here(index)) continue;
      const auto least = std::ranges::min_element(loads);
      *least += network.uplink(index).rate();
      ingresses[least - loads.begin()].watch(index, sites[index].device());
    }
    reserve_frames(bytes_in_flight(topology), loads);

    std::vector<Ticker::Task> tasks;
    for (Ingress& ingress : ingresses) tasks.push_back(task_of(std::bind_front(&Ingress::collect, &ingress)));
    // The first of each kind have the most to do, and should not share a thread.
    for (auto egress = egresses.rbegin(); egress != egresses.rend(); ++egress)
      tasks.push_back(task_of(std::bind_front(&Egress::deliver, &*egress)));
    if (!topology.placement.hosts.empty()) tasks.push_back(trunk_task());
    ticker.emplace("wan-emulator", Urgency::kNetwork, kBeat, kBusyShareHigh, std::move(tasks));
  }

  Ticker::Task trunk_task() {
    return [this, to_egresses = Switch{egresses}, flights = std::vector<Flight>{}]() mutable {
      trunk.exchange(flights);
      to_egresses.hand_over(flights);
      return false;
    };
  }

  void reserve_frames(double bytes, const std::vector<Rate>& loads) {
    const Rate all = std::accumulate(loads.begin(), loads.end(), Rate{});
    std::vector<std::jthread> reserving;
    for (FramePool& pool : pools) {
      const auto own_bytes = static_cast<std::size_t>(bytes * (loads[reserving.size()] / all));
      reserving.emplace_back(&FramePool::reserve, &pool, own_bytes);
    }
  }

  // `round` adds how late its work was.
  Ticker::Task task_of(std::function<void(Lateness&)> round) {
    return [round = std::move(round), &total = latenesses.emplace_back()] {
      Lateness lateness;
      round(lateness);
      const std::lock_guard lock{total.mutex};
      total.lateness += lateness;
      return false;
    };
  }

  struct alignas(64) SharedLateness {
    std::mutex mutex;
    Lateness lateness;
  };

  Network network;
  std::vector<Site> sites;
  Trunk trunk;
  std::deque<FramePool> pools;
  std::deque<Egress> egresses;
  std::deque<Ingress> ingresses;
  std::deque<SharedLateness> latenesses;
  std::optional<Ticker> ticker;
};

absl::StatusOr<std::unique_ptr<Emulator>> Emulator::start(const Topology& topology) {
  TALLYRUN_CHECK(!topology.sites.empty());
  auto parts = std::make_unique<Parts>(topology);
  if (!topology.placement.hosts.empty()) TALLYRUN_TRY(parts->trunk.open());
  for (const Access& access : topology.sites) {
    if (!topology.placement.is_here(parts->sites.size())) {
      parts->sites.emplace_back();
      continue;
    }
    absl::StatusOr<Site> site =
        Site::create(parts->sites.size(), topology.mtu, device_queue_length(topology, access));
    if (!site.ok()) return site.status();
    parts->sites.push_back(*std::move(site));
  }
  parts->start_threads(topology);
  return std::unique_ptr<Emulator>{new Emulator{std::move(parts)}};
}

Emulator::Emulator(std::unique_ptr<Parts> parts) : parts_{std::move(parts)} {}
Emulator::~Emulator() = default;

const Site& Emulator::site(std::size_t index) const { return parts_->sites.at(index); }

void Emulator::set_uplink(std::size_t site, Rate rate) { parts_->network.uplink(site).set_rate(rate); }
void Emulator::set_downlink(std::size_t site, Rate rate) { parts_->network.downlink(site).set_rate(rate); }
void Emulator::set_loss(double chance) { parts_->network.set_loss(chance); }
void Emulator::set_jitter(Duration most) { parts_->network.set_jitter(most); }
void Emulator::set_cut(std::size_t from, std::size_t to, bool cut) {
  parts_->network.path(from, to).cut = cut;
}

void Emulator::set_path(std::size_t from, std::size_t to, Duration delay, double loss, Duration jitter) {
  parts_->network.path(from, to).delay = delay;
  parts_->network.path(from, to).loss = loss;
  parts_->network.path(from, to).jitter = jitter;
}

void Emulator::limit_path(std::size_t from, std::size_t to, Rate rate) {
  parts_->network.limit_path(from, to, rate);
}

LinkCounters Emulator::uplink_counters(std::size_t site) const {
  return parts_->network.uplink(site).counters();
}
LinkCounters Emulator::downlink_counters(std::size_t site) const {
  return parts_->network.downlink(site).counters();
}

LinkCounters Emulator::path_counters(std::size_t from, std::size_t to) const {
  const Link* bottleneck = parts_->network.path(from, to).bottleneck;
  return bottleneck ? bottleneck->counters() : LinkCounters{};
}

TrunkCounters Emulator::trunk_counters() const { return parts_->trunk.counters(); }

Lateness Emulator::lateness() const {
  Lateness total;
  for (Parts::SharedLateness& part : parts_->latenesses) {
    const std::lock_guard lock{part.mutex};
    total += part.lateness;
  }
  return total;
}

}  // namespace tallyrun::lab::wan
