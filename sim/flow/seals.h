// What the multicast notices of sealing: a pair's first keys take a handshake, a restart voids them, and
// the counters tell of missing datagrams.
#pragma once

#include <optional>
#include <utility>

#include "scenario/scenario.h"
#include "sim/flow/core.h"

namespace tallyrun::sim::flow {

class Seals {
 public:
  Seals(const scenario::Scenario& scenario, std::size_t site)
      : scenario_{scenario}, site_{site}, pairs_(scenario.sites.size()) {}

  void restart(Duration now) {
    started_at_ = now;
    for (Pair& pair : pairs_) pair = {.sent = pair.sent};
  }

  std::optional<Packet> seal(std::size_t to, Slice datagram, Duration now) {
    Pair& pair = pairs_[to];
    want_keys(to, now);
    if (now < *pair.keyed_at) return std::nullopt;
    return Packet{{}, static_cast<std::uint32_t>(site_), pair.sent++, *pair.keyed_at, std::move(datagram)};
  }

  // Arrival::missed; nothing if the packet was sealed for an earlier run of this node.
  std::optional<int> open(const Packet& packet, Duration now) {
    Pair& pair = pairs_[packet.from];
    if (packet.keyed_at < started_at_) {
      want_keys(packet.from, now);
      return std::nullopt;
    }
    if (!pair.keyed_at) ++handshakes_;
    if (!pair.keyed_at || *pair.keyed_at > now || *pair.keyed_at < packet.keyed_at) {
      pair.keyed_at = packet.keyed_at;
    }
    const auto gap = static_cast<int>(packet.counter - pair.expected.value_or(packet.counter));
    if (gap >= 0) pair.expected = packet.counter + 1;
    return std::max(gap, -1);
  }

  // In which this end has taken part since the last call.
  std::size_t take_handshakes() { return std::exchange(handshakes_, 0); }

 private:
  struct Pair {
    std::uint32_t sent = 0;
    std::optional<std::uint32_t> expected;
    std::optional<Duration> keyed_at;
  };

  // One round trip for TCP, one for TLS 1.3, and one to learn that the other side has the keys too.
  void want_keys(std::size_t peer, Duration now) {
    if (pairs_[peer].keyed_at) return;
    pairs_[peer].keyed_at = now + 3 * scenario_.round_trip(site_, peer);
    ++handshakes_;
  }

  const scenario::Scenario& scenario_;
  std::size_t site_;
  Duration started_at_{};
  std::vector<Pair> pairs_;
  std::size_t handshakes_ = 0;
};

}  // namespace tallyrun::sim::flow
