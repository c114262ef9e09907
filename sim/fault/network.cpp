#include "sim/fault/network.h"

#include "multicast/interface/settings.h"

namespace tallyrun::sim::fault {
namespace {

double packet_bytes(const Slice& datagram) {
  return static_cast<double>(datagram.size() + multicast::Settings{}.datagram_overhead);
}

}  // namespace

Network::Network(Timeline& timeline, Dice dice, std::vector<Site> sites, Receiver receiver)
    : timeline_{timeline},
      dice_{dice},
      sites_{std::move(sites)},
      receiver_{std::move(receiver)},
      uplinks_(sites_.size()),
      downlinks_(sites_.size()),
      paths_(sites_.size() * sites_.size()) {}

std::optional<Moment> Network::Link::pass(Moment now, Duration length, Duration buffer) {
  if (free_at > now + buffer) return std::nullopt;
  return free_at = std::max(free_at, now) + length;
}

void Network::send(MemberId from, MemberId to, Slice bytes) {
  const Site& site = sites_[index_of(from)];
  const std::int64_t counter = ++path(from, to).sent;
  const auto left =
      uplinks_[index_of(from)].pass(timeline_.now(), site.uplink.time_for(packet_bytes(bytes)), site.buffer);
  if (!left || !is_open(from, to) || dice_.chance(weather_.loss)) return;
  const Datagram datagram{.from = from, .to = to, .bytes = std::move(bytes), .sent_at = timeline_.now()};
  cross(datagram, counter, *left, false);
  if (dice_.chance(weather_.duplication)) cross(datagram, counter, *left, true);
}

void Network::cross(Datagram datagram, std::int64_t counter, Moment start, bool copy) {
  Duration delay = sites_[index_of(datagram.from)].distance + sites_[index_of(datagram.to)].distance;
  delay += dice_.up_to(weather_.jitter);
  if (dice_.chance(weather_.straggling)) delay += dice_.spread(10ms, 5s);
  timeline_.at(start + delay, [=, this] { descend(datagram, counter, copy); });
}

void Network::descend(Datagram datagram, std::int64_t counter, bool copy) {
  const Site& site = sites_[index_of(datagram.to)];
  const auto arrives = downlinks_[index_of(datagram.to)].pass(
      timeline_.now(), site.downlink.time_for(packet_bytes(datagram.bytes)), site.buffer);
  if (!arrives) return;
  if (!copy) {
    std::int64_t& highest = path(datagram.from, datagram.to).highest_arrived;
    datagram.missed = counter > highest ? static_cast<int>(counter - highest - 1) : -1;
    highest = std::max(highest, counter);
  }
  timeline_.at(*arrives, [this, datagram = std::move(datagram)] { receiver_(datagram); });
}

}  // namespace tallyrun::sim::fault
