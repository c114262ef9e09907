#include "sim/flow/port.h"
#include "base/experiment.h"

#include <algorithm>
#include <tuple>

namespace tallyrun::sim::flow {
namespace {

Packet pop(std::deque<Packet>& packets) {
  Packet packet = std::move(packets.front());
  packets.pop_front();
  return packet;
}

}  // namespace

Port::Port(const scenario::Scenario& scenario, std::size_t site, Core& core, std::uint64_t seed)
    : scenario_{scenario},
      site_{site},
      core_{core},
      random_{seed},
      uplink_{scenario.network.buffer, scenario.network.policed},
      downlink_{scenario.network.buffer, scenario.network.policed},
      paths_(scenario.sites.size()) {
  follow_scenario(0s);
}

void Port::follow_scenario(Duration now) {
  const scenario::Site site = scenario_.site_at(site_, now);
  uplink_.set_rate(site.uplink, now);
  downlink_.set_rate(site.downlink, now);
  const std::vector<scenario::Path> conditions = scenario_.paths_from(site_, now);
  const auto queue_bytes_min = static_cast<double>(scenario::kPathQueuePacketsMin * scenario_.network.mtu);
  for (std::size_t to = 0; to < paths_.size(); ++to) {
    Path& path = paths_[to];
    static_cast<scenario::Path&>(path) = conditions[to];
    if (path.rate == kUnlimited) continue;
    path.bottleneck.set_rate(path.rate, now);
    path.bottleneck.set_buffer(std::max(scenario_.network.buffer, path.rate.time_for(queue_bytes_min)));
  }
}

void Port::begin_window(std::size_t worker) {
  worker_ = worker;
  const Duration window_begin = core_.window_end() - core_.window();
  core_.collect(site_, [&](Packet&& packet) {
    const auto ahead = static_cast<std::size_t>((packet.at - window_begin) / core_.window());
    if (ahead >= in_core_.size()) in_core_.resize(ahead + 1);
    in_core_[ahead].push_back(std::move(packet));
  });
  if (in_core_.empty()) return;

  std::vector<Packet> landing = std::move(in_core_.front());
  in_core_.pop_front();
  if (landing.empty()) return;
  pass_downlink(landing);
  landing.clear();
  in_core_.push_back(std::move(landing));  // its memory serves a later window
}

void Port::pass_downlink(std::vector<Packet>& packets) {
  std::ranges::sort(packets, {}, [](const Packet& it) { return std::tuple{it.at, it.from, it.counter}; });
  for (Packet& packet : packets) {
    const std::optional<Duration> passed = downlink_.pass(packet.bytes(), packet.at);
    tally_.add(passed ? kDownlinkBytes : kDroppedAtDownlink, packet.bytes());
    if (!passed) continue;
    packet.at = *passed;
    on_downlink_.push_back(std::move(packet));
  }
}

void Port::send(std::size_t to, Packet packet, Duration now) {
  TALLYRUN_CHECK(packet.bytes() <= scenario_.network.mtu);
  const std::optional<Duration> passed = uplink_.pass(packet.bytes(), now);
  tally_.add(passed ? kUplinkBytes : kDroppedAtUplink, packet.bytes());
  if (!passed) return;
  tally_.add(kUplinkPackets, 1);
  std::optional<Duration> arrival = cross(paths_[to], packet.bytes(), *passed);
  if (!arrival && KNOB("IMM", 0) && packet.datagram.size() > 0 && (KNOB("IMM", 0) == 1 ? packet.datagram.view()[0] == 2 : KNOB("IMM", 0) == 2 ? packet.datagram.view()[0] == 3 || packet.datagram.view()[0] == 7 : packet.datagram.view()[0] == 10)) arrival = *passed + paths_[to].delay;
  if (!arrival) {
    tally_.add(kDroppedInCore, packet.bytes());
    return;
  }
  packet.at = *arrival;
  core_.post(worker_, to, std::move(packet));
}

std::optional<Duration> Port::cross(Path& path, std::size_t bytes, Duration now) {
  const scenario::Network& network = scenario_.network;
  if (path.cut || bytes > path.mtu) return std::nullopt;
  const std::optional<Duration> passed = path.rate == kUnlimited ? now : path.bottleneck.pass(bytes, now);
  if (!passed || path.losses.loses_next(path.loss, network.loss_burst, random_)) return std::nullopt;
  const Duration arrival = *passed + std::max(core_.window(), path.delay) + random_.up_to(path.jitter);
  return path.last_arrival = network.jitter_in_order ? std::max(arrival, path.last_arrival) : arrival;
}

Duration Port::next_arrival() const {
  if (!unread_.empty()) return unread_.front().at;
  return on_downlink_.empty() ? Duration::max() : on_downlink_.front().at;
}

std::optional<Packet> Port::receive(Duration now) {
  if (next_arrival() > now) return std::nullopt;
  if (unread_.empty()) return pop(on_downlink_);
  unread_bytes_ -= unread_.front().bytes();
  return pop(unread_);
}

void Port::leave_unread(std::size_t socket_bytes_max, Duration now) {
  while (!on_downlink_.empty() && on_downlink_.front().at <= now) {
    unread_bytes_ += unread_.emplace_back(pop(on_downlink_)).bytes();
  }
  for (; unread_bytes_ > socket_bytes_max; unread_.pop_back()) {
    unread_bytes_ -= unread_.back().bytes();
    tally_.add(kDroppedAtSocket, unread_.back().bytes());
  }
}

Tally Port::tally(Duration now) const {
  Tally tally = tally_;
  tally.add(kUplinkCapacity, uplink_.capacity_until(now));
  tally.add(kDownlinkCapacity, downlink_.capacity_until(now));
  return tally;
}

}  // namespace tallyrun::sim::flow
