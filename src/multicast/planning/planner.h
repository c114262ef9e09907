// Turns the members' reports into this node's plan: how much it may send, through whom, and on what
// terms it relays. Nodes may disagree; that costs some speed and never an answer.
#pragma once

#include "multicast/members/hubs.h"
#include "multicast/planning/receiver_floor.h"
#include "plan/relay_shares.h"

namespace tallyrun::multicast {

struct Plan {
  Rate total;           // of all origins
  Rate rate;            // this origin's fair rate at its present demand
  Rate rate_announced;  // as much of it as the relays have had time to hear of
  Rate allowance;       // its fair rate if it wanted more
  Rate ceiling;         // what its own uplink and the downlinks allow, even if relays have room
  Rate rate_sure;       // as much of rate_announced as no false report can have added to
  Rate intake_least = kUnlimited;
  // Set while this origin should bear its part of the overhead, down to the rate that the others get.
  std::optional<Rate> squeezed_to;
  bool contended = false;
  bool has_room = false;            // for second copies, with slack left on every link
  bool downlink_overflows = false;  // the narrowest one is nearly full, and losing datagrams
  Limit limit = Limit::kDemand;
  MemberId limiting_member{};
  std::vector<Rate> fair_rates;          // indexed by member
  std::vector<plan::RelayShare> shares;  // with this node itself for the direct part
  RelayTerms terms;

  double share_of(MemberId relay) const { return plan::share_of(shares, relay); }
};

class Planner {
 public:
  Planner(Context& context, Instant now) : context_{context}, election_{context}, started_{now} {}

  const Plan& plan() const { return plan_; }
  const ReceiverFloor& floor() const { return floor_; }
  void on_stream_bytes(MemberId origin, std::size_t bytes) { floor_.on_stream_bytes(origin, bytes); }
  // Cheap, and for every change in a report that must act at once.
  void solve_rates(Instant now);
  // One step of the iteration that all nodes run together, so once a heartbeat.
  // `planned_by_others`: what they will send through our relay.
  void solve_shares(Rate planned_by_others, bool retiring, Instant now);

 private:
  static constexpr Rate kTrickle = ReceiverFloor::kTrickle;

  // The live members, with this node first.
  struct Network {
    std::vector<MemberId> members;
    std::vector<plan::Site> sites;
    std::vector<std::pair<std::size_t, Rate>> hampered;  // sites, with what their links could take in
  };

  // planner_rates.cpp
  Network live_network(Instant now) const;
  void apply_floor(Network& network, Instant now);
  void discount_idle_demands(Network network);
  Rate stream_max(const plan::Site& site) const;
  Rate restrain_hampered(Network& network) const;
  void find_bottlenecks(const Network& network);
  void share_out(const Network& network);
  void find_headroom(std::vector<plan::Site> sites, Rate own_max);
  void find_squeeze(const Network& network);
  void hold_back_if_isolated(std::size_t live, Instant now);
  Rate relay_capacity() const;
  void name_limit();

  // planner_shares.cpp
  void follow_usual_figures();
  Duration fan_out_time(Rate capacity) const;
  std::vector<plan::RelayOffer> offers(Instant now) const;
  void choose_relays(const plan::OwnRelay& own, double load, Instant now);
  void set_terms(Rate planned_by_others, Instant now);

  Context& context_;
  HubElection election_;
  ReceiverFloor floor_;
  Instant started_;
  Plan plan_;
  std::size_t copies_ = 1;  // that the network makes of each byte
  Rate output_each_;        // all uplinks, over the copies
  std::array<Rate, 3> recent_rates_{};
  // Without the noise of arrivals, which relay shares should not follow.
  Rate usual_rate_, usual_total_;
  double usual_block_length_ = 0;
  Instant isolated_ = kLongAgo;  // when it last heard no majority
};

}  // namespace tallyrun::multicast
