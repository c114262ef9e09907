// Through which relay each chunk goes, and how fast this origin may send.
//
// Every round of a relay tells everybody its queue and its load, and the queues are the only prices. A chunk
// goes to the relay through which the last peer should commit soonest. All origins hear the same news, so
// each counts only on its credit: the part of the relay's capacity that it has of the relay's traffic.
// Together they then fill a short queue once, and not once each.
//
// The mean of all queues scales the fair rate. It is the same for every origin, so they stay fair.
// The near queues only put a block off, which changes nobody's rate.
#pragma once

#include "multicast/origin/send_window.h"
#include "multicast/planning/relay_planner.h"
#include "multicast/relay/relay.h"

namespace tallyrun::multicast {

class Routes {
 public:
  using SendWindows = std::map<MemberId, SendWindow>;

  Routes(const Context& context, const Plan& plan, const RelayPlan& relays, const Relay& own_relay,
         Random& random)
      : context_{context}, plan_{plan}, relays_{relays}, own_relay_{own_relay}, random_{random} {}

  void update(const SendWindows& windows, double block_bytes_usual, Instant now);
  Instant updated() const { return updated_; }

  // What we may admit.
  Rate rate() const { return rate_; }
  // What the receivers have room for, until the others have planned with a surge of ours.
  Rate surge_max() const;
  // Of the relays that can be used, together.
  Rate capacity() const { return capacity_; }
  // Their mean queue, or its target if that is longer.
  Duration queue_common() const { return queue_common_; }
  // That mean is far below its target.
  bool has_room() const { return has_room_; }
  // For how long a block that is due should wait unsaved, since it would only wait in the relays' queues.
  Duration hold() const { return hold_; }

  // It may be this node, and is `avoided` only if there is no other.
  MemberId quickest(std::optional<MemberId> avoided = {}) const;
  // The same with no regard for the others, or for keeping relays busy: for a chunk that has no time to lose.
  MemberId surest() const;
  // Its rounds hold one datagram each.
  bool is_slow(MemberId relay) const { return route_to(relay).step > context_.timing.fan_out_round(); }
  bool is_usable(MemberId relay) const { return std::ranges::find(usable_, relay) != usable_.end(); }
  Duration way_through(MemberId relay) const { return route_to(relay).way; }
  // One first hop to that relay should hold about so many.
  double train_bytes(MemberId relay) const { return route_to(relay).train_bytes; }
  void charge(MemberId relay, double bytes);
  // The part of our stream that has lately gone through that member.
  double share_of(MemberId relay) const;

 private:
  struct Route {
    // What the relay says.
    Rate capacity;
    RelayState state;
    Duration penalty{};
    Duration step{};    // to fan out one datagram
    Duration way{};     // to the commit at the last peer, if its queue is empty
    Duration detour{};  // as much of that as is unusually long
    Duration blind{};   // for which what we send is missing from its news

    // What we have sent it. Each fades: over `blind`, at its capacity, and over two longer spans.
    double bytes_unseen = 0, bytes_queued = 0, bytes_lately = 0;
    Rate used;

    Duration queue_needed{};  // by a slow relay beyond the others', or it would often run dry
    Duration queue_usual{};   // beyond that
    Rate credit;
    double train_bytes = 0;
    double phase = 0;  // see predict
    Instant phase_drawn = kLongAgo;
    double arrival = 0, arrival_latest = 0;  // of one more chunk, in seconds; only for comparing
  };

  Route& route_to(MemberId relay) { return routes_[index_of(relay)]; }
  const Route& route_to(MemberId relay) const { return routes_[index_of(relay)]; }
  bool is_usable(const Peer& relay, const SendWindows& windows, Instant now) const;
  void find_usable(const SendWindows& windows, Instant now);
  void hear(MemberId relay, Instant now);
  Duration soonest() const;
  void forget(Duration passed);
  void give_credit(Route& route, double block_bytes, Duration passed, Instant now);
  static void predict(Route& route);
  void set_hold();
  void set_rate(const SendWindows& windows, Instant now);

  const Context& context_;
  const Plan& plan_;
  const RelayPlan& relays_;
  const Relay& own_relay_;
  Random& random_;
  std::vector<Route> routes_;  // indexed by member
  std::vector<MemberId> usable_;
  Rate rate_, capacity_;
  Duration queue_common_{}, hold_{};
  bool has_room_ = false;
  double bytes_lately_ = 0;
  Instant updated_ = kLongAgo;
};

}  // namespace tallyrun::multicast
