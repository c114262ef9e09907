// Turns the members' reports into this origin's rate. Every node solves the same problem (plan/fair_rates.h)
// from the same reports. They may disagree; that costs some speed and never an answer.
#pragma once

#include "multicast/interface/status.h"
#include "multicast/planning/lineup.h"
#include "multicast/planning/receiver_floor.h"
#include "multicast/state/context.h"

namespace tallyrun::multicast {

struct Plan {
  Rate total;                      // of all origins
  Rate rate;                       // this origin's fair rate at its present demand
  Rate intake_free = kUnlimited;   // the least that the fair rates leave of another's downlink
  Rate allowance;                  // its fair rate if it wanted more
  Rate ceiling;                    // what its own uplink and the downlinks allow, even if relays have room
  Rate unhindered;                 // what the origins would carry without the slowest receivers
  Rate padding;                    // see origin/padder.h
  std::vector<Rate> fair_rates;    // indexed by member
  Rate relay_capacity;             // the stream bytes that this node can rebroadcast
  std::size_t copies = 1;          // of each byte; a muted member is sent none
  Rate output_each;                // all uplinks, over the copies
  Rate intake_least = kUnlimited;  // of the other members
  Rate checks_least;               // of signatures, that every live member can afford
  // Set while this origin should ask for no more than it is offered, or than this: see find_squeeze.
  std::optional<Rate> squeezed_to;
  bool contended = false;           // some link is nearly full
  bool downlink_overflows = false;  // the narrowest one is nearly full, and losing datagrams
  Turn turn;
  std::size_t large_blocks = 0;  // that all origins have to send
  Limit limit = Limit::kDemand;
  MemberId limiting_member{};
  Instant isolated_at = kLongAgo;  // when this node last heard no majority
};

class Planner {
 public:
  Planner(const Context& context, Instant now) : context_{context}, started_{now} {}

  const Plan& plan() const { return plan_; }
  const ReceiverFloor& floor() const { return floor_; }
  void on_stream_bytes(MemberId origin, std::size_t bytes) { floor_.on_stream_bytes(origin, bytes); }
  Lineup& lineup() { return lineup_; }
  // Cheap, and for every change in a report that must act at once.
  void solve(Instant now);

 private:
  static constexpr Rate kTrickle = ReceiverFloor::kTrickle;

  // The live members, with this node first.
  struct Network {
    std::vector<MemberId> members;
    std::vector<plan::Site> sites;
    std::vector<plan::Site> at_best;                     // with no limit on the links that are untried
    std::vector<std::pair<std::size_t, Rate>> hampered;  // catching up or slow: with their whole downlink
  };

  Network live_network(Instant now) const;
  void apply_floor(Network& network, Instant now);
  void discount_idle_demands(Network network);
  Rate stream_max(const plan::Site& site) const;
  Rate restrain_hampered(Network& network) const;
  void find_bottlenecks(const Network& network);
  void share_out(const Network& network);
  void find_headroom(std::vector<plan::Site> sites, Rate own_max);
  void find_squeeze(const Network& network);
  void hold_back_if_isolated(Instant now);
  Rate relay_capacity() const;
  void name_limit();

  const Context& context_;
  ReceiverFloor floor_;
  Lineup lineup_{context_};
  Instant started_;
  Plan plan_;
};

}  // namespace tallyrun::multicast
