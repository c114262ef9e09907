// The one pacer that all sending goes through. Control first; then repairs, up to their share; then
// first hops, since a relay can only start with them; then fan-out.
#pragma once

#include "multicast/members/mtu_discovery.h"
#include "multicast/members/vote_sender.h"
#include "multicast/origin/dispatcher.h"
#include "multicast/repair/laggards_share.h"
#include "multicast/repair/repair_server.h"

namespace tallyrun::multicast {

class Uplink {
 public:
  Uplink(const Context& context, Outbox& outbox, Dispatcher& dispatcher, Relay& relay, RepairServer& repairs,
         MtuDiscovery& mtus, VoteSender& votes)
      : context_{context},
        outbox_{outbox},
        dispatcher_{dispatcher},
        relay_{relay},
        repairs_{repairs},
        mtus_{mtus},
        votes_{votes} {}

  void on_datagram(Instant arrived);
  // Once before each poll, and before the probes of that turn are written.
  void count_time_lost(Instant now);
  void poll(Rate rate, Instant now);
  Instant next_deadline() const;

 private:
  void send_control(Instant now);
  bool send_data(Instant now);
  double first_hop_weight() const;
  // Returns what the train costs on the link, without the votes that ride on it.
  double send_with_votes(Train train, std::uint64_t& counter, Instant now);
  void send(Train train, Instant now);
  std::size_t cost_of(const Train& train) const;

  const Context& context_;
  Outbox& outbox_;
  Dispatcher& dispatcher_;
  Relay& relay_;
  RepairServer& repairs_;
  MtuDiscovery& mtus_;
  VoteSender& votes_;
  Pacer pacer_;
  Pacer repair_share_;
  LaggardsShare laggards_share_;
  Pacer control_share_;
  Instant wanted_since_ = kNever;  // the next poll, by data or by a datagram
  double lead_over_round_ = 0;     // since it was due: the weighted bytes of first hops, less its own
};

}  // namespace tallyrun::multicast
