// The one pacer that all sending goes through. Control first; then repairs, up to their share; then
// first hops, since a relay can only start with them; then fan-out.
#pragma once

#include "multicast/members/mtu_discovery.h"
#include "multicast/members/vote_sender.h"
#include "multicast/origin/dispatcher.h"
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

  void set_unsent(std::optional<std::size_t> bytes) { unsent_bytes_ = bytes; }
  void poll(Rate rate, Instant now);
  // The queue that the slack may have left on the link by now.
  Duration ahead(Instant now) const;
  Instant next_deadline() const;

 private:
  Duration credit() const;
  // The pacer's debt at which this poll ends.
  double debt_allowed(Instant now) const;
  void send_control(Instant now);
  // Whose repairs may go before the live streams.
  RepairServer::For repairs_ahead(Instant now) const;
  bool send_data(Instant now);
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
  Pacer laggard_share_;
  Pacer control_share_;
  std::optional<std::size_t> unsent_bytes_;  // of earlier polls, in the caller's threads
  Instant sent_until_ = kLongAgo;            // the pacer's time that has been used
  Instant held_until_ = kLongAgo;            // for those
  bool has_backlog_ = false;                 // the last poll left data waiting for the pacer
  double lead_over_round_ = 0;               // since it was due: the bytes of first hops, less its own
};

}  // namespace tallyrun::multicast
