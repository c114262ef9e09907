// How far a slow receiver may hold the origins back: to a tenth of what they would carry without it. One that
// stays below that counts as absent. The origins then go on at full speed, and it catches up when it can.
//
// The floor comes from the members' reports, and fewer than a third of them may be false. So a link counts
// only as far as others' links are like it, and a demand only as far as the member's stream bears it out.
// An undeclared link that has never been full limits nothing, since it is the slow receiver that keeps it
// untried.
#pragma once

#include <span>

#include "base/member_map.h"
#include "measure/meter.h"
#include "multicast/interface/settings.h"
#include "multicast/state/timing.h"
#include "plan/fair_rates.h"

namespace tallyrun::multicast {

class ReceiverFloor {
 public:
  static constexpr double kPart = 0.1;
  // Keeps every ratio of rates a number, and every stream moving.
  static constexpr Rate kTrickle{100};

  void on_stream_bytes(MemberId origin, std::size_t bytes) { members_[origin].bytes += bytes; }
  // The live members, this node first, each with its intake as its downlink.
  struct Members {
    std::span<const MemberId> ids;
    std::span<const plan::Site> reported, at_best;
  };
  // `held_back`: a receiver limits this origin. Clients that wait for receipts then offer less than they
  // would.
  void update(const Members& members, bool held_back, const Group& group, const Timing& timing, Instant now);

  Rate rate() const { return rate_; }
  // What the origins would carry without the slowest receivers.
  Rate unhindered() const { return unhindered_; }
  // The largest demand that this member's stream bears out.
  Rate demand_shown(MemberId origin) const;
  bool is_absent(MemberId member) const;

 private:
  struct Member {
    std::uint64_t bytes = 0;  // of its stream, not metered yet
    measure::Meter stream{2s};
    Rate stream_rate;
    bool absent = false;
    Instant agreed_at = kLongAgo;  // when its intake last agreed with `absent`
    Rate missed;                   // the floor that it last fell short of
  };

  Rate trial_floor(const Members& members, Rate known, const Group& group, const Timing& timing, Instant now);
  static void judge(Member& member, Rate intake, Rate needed, bool is_trial, const Timing& timing,
                    Instant now);

  MemberMap<Member> members_;
  Rate offered_, unhindered_, rate_ = kTrickle;
  Duration untried_for_{};
  Instant updated_at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
