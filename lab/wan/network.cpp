#include "lab/wan/network.h"

#include <algorithm>

#include "base/trial.h"
#include "lab/wan/site.h"
#include "scenario/scenario.h"

namespace tallyrun::lab::wan {
namespace {

// Segments travel together only while they take at most this long on the slowest link of their way. It
// bounds how much later than its own time a segment arrives: once for each link.
const Duration kGrain = from_seconds(TRIAL("T_GRAIN", 250) / 1e6);

}  // namespace

Network::Network(const Topology& topology)
    : buffer_{topology.buffer},
      mtu_{static_cast<std::size_t>(topology.mtu)},
      loss_burst_{topology.loss_burst},
      jitter_in_order_{topology.jitter_in_order},
      coalesced_max_{topology.coalesced_max},
      paths_(topology.sites.size() * topology.sites.size()) {
  Random seeds{topology.seed};
  for (const Access& access : topology.sites) {
    uplinks_.emplace_back(access.uplink, buffer_);
    downlinks_.emplace_back(access.downlink, buffer_);
    dice_.push_back({Random{seeds.next()}});
  }
  for (std::size_t from = 0; from < uplinks_.size(); ++from) {
    for (std::size_t to = 0; to < uplinks_.size(); ++to) {
      path(from, to).delay = topology.one_way_delay(from, to);
      path(from, to).loss = topology.loss;
      path(from, to).jitter = topology.jitter;
      path(from, to).mtu = std::min({topology.sites[from].mtu, topology.sites[to].mtu, kLargestFrame});
    }
  }
}

void Network::limit_path(std::size_t from, std::size_t to, Rate rate) {
  const std::lock_guard lock{bottlenecks_mutex_};
  std::atomic<Link*>& bottleneck = path(from, to).bottleneck;
  if (bottleneck == nullptr)
    bottleneck = &bottlenecks_.emplace_back(rate, buffer_, scenario::kPathQueuePacketsMin * mtu_);
  bottleneck.load()->set_rate(rate);
}

void Network::send(std::size_t from, Packet packet, Instant earliest, Instant now,
                   std::vector<Flight>& flights) {
  const std::optional<std::size_t> to = site_at(packet.destination());
  if (!to || *to >= downlinks_.size()) return;
  const std::size_t together = segments_together(from, *to, packet);
  while (packet.segments() > 0) {
    Packet piece = packet.take(together);
    if (const std::optional<Instant> left = uplinks_[from].admit(piece, earliest, now)) {
      cross_core({*left, static_cast<std::uint16_t>(from), static_cast<std::uint16_t>(*to), std::move(piece)},
                 flights);
    }
  }
}

std::size_t Network::segments_together(std::size_t from, std::size_t to, const Packet& packet) {
  if (packet.segments() == 1 || path(from, to).jitter.load() > 0s) return 1;
  // The last segment is smaller than the others, and may be the only one that fits.
  if (packet.wire_bytes_a_segment() > path(from, to).mtu) return 1;
  const Link* bottleneck = path(from, to).bottleneck;
  const Rate slowest =
      std::min({uplinks_[from].rate(), downlinks_[to].rate(), bottleneck ? bottleneck->rate() : kUnlimited});
  return std::clamp<std::size_t>(slowest.bytes_in(kGrain) / packet.wire_bytes_a_segment(), 1, coalesced_max_);
}

void Network::cross_core(Flight flight, std::vector<Flight>& flights) {
  Path& way = path(flight.from, flight.to);
  if (way.cut || flight.packet.wire_bytes() / flight.packet.segments() > way.mtu) return;
  if (Link* bottleneck = way.bottleneck) {
    const std::optional<Instant> left = bottleneck->admit(flight.packet, flight.due, flight.due);
    if (!left) return;
    flight.due = *left;
  }
  Random& random = dice_[flight.from].random;
  Instant due = flight.due + way.delay.load() + random.up_to(way.jitter);
  const double loss = way.loss;
  if (loss == 0 && !jitter_in_order_) {
    flight.due = due;
    return flights.push_back(std::move(flight));
  }
  Trail& trail = trails_[&way - paths_.data()];
  if (jitter_in_order_) due = std::max(due, trail.last_due);
  for (Packet& rest = flight.packet; rest.segments() > 0;) {
    std::size_t survivors = 0;
    while (survivors < rest.segments() && !trail.losses.loses_next(loss, loss_burst_, random)) ++survivors;
    if (survivors > 0) {
      trail.last_due = due;
      flights.push_back({due, flight.from, flight.to, rest.take(survivors)});
    }
    if (rest.segments() > 0) rest.take(1);  // The lost one.
  }
}

bool Network::receive(Flight& flight) {
  if (path(flight.from, flight.to).cut) return false;
  const std::optional<Instant> left = downlinks_[flight.to].admit(flight.packet, flight.due, flight.due);
  if (left) flight.due = *left;
  return left.has_value();
}

}  // namespace tallyrun::lab::wan
