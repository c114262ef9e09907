#include "lab/wan/emulator.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <vector>

#include "lab/wan/egress.h"
#include "lab/wan/ingress.h"
#include "lab/wan/network.h"
#include "lab/wan/ticker.h"

namespace tallyrun::lab::wan {
namespace {

// The most that the network can carry.
Rate capacity(const Topology& topology) {
  Rate uplinks, downlinks;
  for (const Access& access : topology.sites) uplinks += access.uplink, downlinks += access.downlink;
  return std::min(uplinks, downlinks);
}

// One thread for each Gbit/s, on at most a quarter of the cores. Each beats even when it is idle.
std::size_t egress_count(const Topology& topology) {
  cpu_set_t allowed;
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  const auto wanted = static_cast<std::size_t>(std::ceil(capacity(topology) / Rate::megabits(1000)));
  const std::size_t affordable = CPU_COUNT(&allowed) / 4;
  return std::max<std::size_t>(1, std::min({wanted, affordable, topology.sites.size()}));
}

// A read is cheaper than a write, which runs the receiver's network stack. Only fast sites need one each.
std::size_t ingress_count(const Topology& topology) {
  const std::size_t egresses = egress_count(topology);
  const auto for_copying = static_cast<std::size_t>(capacity(topology) / Rate::megabits(10000));
  return std::clamp(for_copying, (egresses + 1) / 2, egresses);
}

// With every link busy and every queue full.
std::size_t bytes_in_flight(const Topology& topology) {
  constexpr double kMostWorthReserving = 2e9;
  Duration longest{};
  for (std::size_t from = 0; from < topology.sites.size(); ++from) {
    for (std::size_t to = 0; to < topology.sites.size(); ++to)
      longest = std::max(longest, topology.one_way_delay(from, to));
  }
  const double bytes = capacity(topology).bytes_in(longest + topology.jitter + 2 * topology.buffer);
  return static_cast<std::size_t>(std::min(bytes, kMostWorthReserving));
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
  explicit Parts(const Topology& topology) : network{topology}, pools(ingress_count(topology)) {
    const std::size_t bytes = bytes_in_flight(topology) / pools.size();
    std::vector<std::jthread> reserving;
    for (FramePool& pool : pools) reserving.emplace_back(&FramePool::reserve, &pool, bytes);
  }

  void start_threads(std::size_t egress_count) {
    while (egresses.size() < egress_count) egresses.emplace_back(network, sites);
    for (FramePool& pool : pools) ingresses.emplace_back(network, egresses, pool);
    // Each site goes to the thread that has the least to read so far.
    std::vector<Rate> loads(ingresses.size());
    for (std::size_t index = 0; index < sites.size(); ++index) {
      const auto least = std::ranges::min_element(loads);
      *least += network.uplink(index).rate();
      ingresses[least - loads.begin()].watch(index, sites[index].device());
    }
    for (Ingress& ingress : ingresses)
      tickers.emplace_back("wan-ingress", std::bind_front(&Ingress::collect, &ingress));
    for (Egress& egress : egresses)
      tickers.emplace_back("wan-egress", std::bind_front(&Egress::deliver, &egress));
  }

  Network network;
  std::vector<Site> sites;
  std::deque<FramePool> pools;
  std::deque<Egress> egresses;
  std::deque<Ingress> ingresses;
  std::deque<Ticker> tickers;
};

absl::StatusOr<std::unique_ptr<Emulator>> Emulator::start(const Topology& topology) {
  TALLYRUN_CHECK(!topology.sites.empty());
  auto parts = std::make_unique<Parts>(topology);
  for (const Access& access : topology.sites) {
    absl::StatusOr<Site> site =
        Site::create(parts->sites.size(), topology.mtu, device_queue_length(topology, access));
    if (!site.ok()) return site.status();
    parts->sites.push_back(*std::move(site));
  }
  parts->start_threads(egress_count(topology));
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

Lateness Emulator::lateness() const {
  Lateness total;
  for (const Ticker& ticker : parts_->tickers) total += ticker.lateness();
  return total;
}

}  // namespace tallyrun::lab::wan
