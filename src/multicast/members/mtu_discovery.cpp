#include "multicast/members/mtu_discovery.h"

namespace tallyrun::multicast {
namespace {

// Probes take at most this part of the uplink, however many paths there are and whatever the peers report.
constexpr double kUplinkShare = 0.05;

}  // namespace

void MtuDiscovery::on_datagrams(const Arrivals& arrivals) {
  Sizes& sizes = sizes_of(arrivals.from);
  sizes.datagram_largest = std::max(sizes.datagram_largest, arrivals.datagram_largest);
  sizes.datagrams_missed += arrivals.missed;
}

void MtuDiscovery::report_to(MemberId addressee, Heartbeat& heartbeat) {
  Sizes& sizes = sizes_of(addressee);
  heartbeat.datagram_largest = std::exchange(sizes.datagram_largest, 0);
  if (sizes.datagrams_missed > 0) heartbeat.datagrams_missed = std::exchange(sizes.datagrams_missed, 0);
}

void MtuDiscovery::on_sent(const Train& train, Instant now) {
  const std::size_t largest = std::min(train.datagram_bytes, train.datagrams.size());
  sizes_of(train.to).mtu.on_sent(largest + context_.settings.datagram_overhead, train.count(), now);
}

// A relay sends each datagram to everyone in turn. On a slow link, jumbo frames would make those rounds too
// long.
std::size_t MtuDiscovery::mtu_useful_with(const Peer& peer) const {
  const std::size_t ceiling = context_.settings.datagram_bytes + context_.settings.datagram_overhead;
  const Rate slowest = std::min({context_.report.uplink, peer.report.uplink, peer.report.downlink});
  const Duration round = slowest.time_for(static_cast<double>(ceiling * context_.group.members.size()));
  return round <= context_.timing.fan_out_round() ? ceiling : std::min(ceiling, measure::PathMtu::kEthernet);
}

// A probe answers a heartbeat. So the probes are spread out as those are, and go only where there are keys.
void MtuDiscovery::on_heartbeat(MemberId author, const Heartbeat& heartbeat, Instant now) {
  const Peer& peer = context_.peer(author);
  const std::size_t overhead = context_.settings.datagram_overhead;
  measure::PathMtu& mtu = sizes_of(author).mtu;
  const Duration delay = peer.path.round_trip() + context_.timing.size_report_slack(peer.report.lateness);
  mtu.on_report(heartbeat.datagram_largest + overhead, now - delay, now);
  mtu.on_missed(heartbeat.datagrams_missed, now - delay, now);

  sizes_of(author).mtu_useful = mtu_useful_with(peer);
  const std::optional<std::size_t> probe = mtu.probe_due(peer.mtu_useful, now);
  if (!probe || !context_.is_direct(peer, now)) return;
  pacer_.set_rate(context_.report.uplink * kUplinkShare, context_.timing.probe_interval(), now);
  if (pacer_.debt(now) > 0) return;
  pacer_.charge(static_cast<double>(*probe), now);
  mtu.on_probe_sent(*probe, now);
  for (const std::size_t bytes : {*probe - overhead, std::size_t{1}})
    outbox_.mtu_probes.push_back({author, Slice::adopt(Bytes(bytes)), bytes});
}

}  // namespace tallyrun::multicast
