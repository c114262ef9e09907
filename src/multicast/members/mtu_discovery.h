// Keeps each path's MTU (measure/path_mtu.h): sends the probes, and tells each peer what has come from it.
#pragma once

#include "multicast/state/context.h"
#include "multicast/state/outbox.h"
#include "multicast/wire/pacer.h"
#include "multicast/wire/splicer.h"

namespace tallyrun::multicast {

class MtuDiscovery {
 public:
  MtuDiscovery(const Context& context, std::vector<Peer>& peers, Outbox& outbox)
      : context_{context}, peers_{peers}, outbox_{outbox} {}

  // A probe is a datagram of padding, and a single byte of padding follows it. That byte tells the receiver
  // that a datagram missing just before it was a probe, whose loss is no sign of congestion.
  static bool is_probe(ByteView datagram) { return !datagram.empty() && datagram.front() == 0; }
  static bool follows_lost_probe(const Arrival& arrival) {
    return arrival.missed > 0 && arrival.datagram.size() == 1 && is_probe(arrival.datagram);
  }

  // A lost probe must not be among the missed.
  void on_datagrams(const Arrivals& arrivals);
  // Puts into a heartbeat what has come from its addressee.
  void report_to(MemberId addressee, Heartbeat& heartbeat);

  void on_sent(const Train& train, Instant now);
  void on_heartbeat(MemberId author, const Heartbeat& heartbeat, Instant now);

 private:
  std::size_t mtu_useful_with(const Peer& peer) const;
  Sizes& sizes_of(MemberId member) { return peers_[index_of(member)]; }

  const Context& context_;
  std::vector<Peer>& peers_;
  Outbox& outbox_;
  Pacer pacer_;
};

}  // namespace tallyrun::multicast
