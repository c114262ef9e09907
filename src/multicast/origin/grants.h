// How fast this origin may use each of its relays, and which of them is the quickest just now.
//
// The plan says what part of each relay is ours. The relay's queue then corrects that between plans: a
// short queue raises our grant, a long one lowers it. The sum of the grants is what we may admit.
#pragma once

#include "multicast/origin/send_window.h"
#include "multicast/planning/relay_planner.h"
#include "multicast/relay/relay.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

class Grants {
 public:
  using SendWindows = std::map<MemberId, SendWindow>;

  Grants(const Context& context, const Plan& plan, const RelayPlan& relays, const Relay& own_relay)
      : context_{context}, plan_{plan}, relays_{relays}, own_relay_{own_relay} {}

  // Takes over the plan's relays and shares. They count from the next update.
  void on_plan();
  void update(const SendWindows& windows, double block_bytes_usual, Instant now);
  Instant updated() const { return updated_; }

  // Of the relays that can be used, together.
  Rate granted() const { return granted_; }
  Rate capacity() const { return capacity_; }

  // The relay through which a chunk would reach the last peer soonest. It may be this node.
  MemberId quickest(Instant now) const;
  // The other member whose grant is farthest below its share of this rate.
  std::optional<MemberId> shortest_of(Rate planned) const;
  Rate capacity_of(MemberId relay) const { return routes_.at(relay).capacity; }
  void charge(MemberId relay, double bytes, Instant now);

 private:
  struct Route {
    double share = 0;
    Rate capacity;
    Duration distance{};     // to the last peer when its queue is empty, plus its price
    Pacer backlog;           // paid off at our grant
    Pacer burst;             // the same bytes, paid off at its whole capacity
    Duration queue_usual{};  // over several heartbeats
    bool usable = false;
  };
  // What we know of a relay just now.
  struct Standing {
    bool is_own;
    RelayTerms terms;
    Duration queue;  // with its penalty
    Duration step;   // in which its queue moves: the fan-out of one datagram
    Duration round_trip;
    double bytes_held;  // of ours, by the relay or on their way to it
    Rate confirmed;     // of ours, that it has just sent on
  };

  // A relay has no send window until it is first used.
  bool is_usable(const Peer& relay, const SendWindow* window, Instant now) const;
  Duration own_queue(Instant now) const;
  Duration queue_ahead(MemberId relay, const Route& route) const;
  Duration queue_target(const Standing& relay) const;
  Rate planned_part(const Standing& relay, double share) const;
  Rate unclaimed_part(const Standing& relay, Rate announced) const;
  double correction(const Standing& relay) const;
  void grant(MemberId id, Route& route, double share, const SendWindow* window, Instant now);
  Duration step_of(MemberId relay) const;

  const Context& context_;
  const Plan& plan_;
  const RelayPlan& relays_;
  const Relay& own_relay_;
  std::map<MemberId, Route> routes_;
  Rate granted_, capacity_;
  Duration block_time_{};  // how long one of our usual blocks lasts at our fair rate
  Duration step_usual_{};  // of our relays, weighted by their shares
  Instant updated_ = kLongAgo;
};

}  // namespace tallyrun::multicast
