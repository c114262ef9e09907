// Which streams a node that has started still has to catch up on, before it calls itself ready.
//
// Each origin says how much it has saved. But it may be gone, or may lie, so a roll call can end the wait
// too.
#pragma once

#include "engine/roll_call.h"

namespace tallyrun::engine {

class CatchUp {
 public:
  explicit CatchUp(Parts& parts) : parts_{parts}, context_{parts.context} {}

  std::vector<MemberId> streams(Instant now) const;
  // Whether this node's copy, empty or old, may lie below a floor that it has had no time to fetch.
  bool may_jump(MemberId origin, Instant now) const;
  bool may_waive(MemberId origin) const { return roll_call_.has_lasted(origin); }
  // The origin may be lying: it is enough that no weak quorum holds more.
  void waive(MemberId origin) { roll_call_.waive(origin); }
  void tick(Instant now);
  void describe(custody::ChainReply& reply, Instant now) const;
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now) {
    roll_call_.on_holdings(peer, holdings, now);
  }

 private:
  bool is_behind(MemberId origin, Instant now) const;
  bool is_there(MemberId origin, Instant now) const;
  bool is_below_floor(MemberId origin) const;
  void call_roll(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  Vigil vigil_{parts_};
  RollCall roll_call_{parts_, vigil_};
  std::map<MemberId, Instant> below_floor_at_;  // last, by origin
  std::optional<Instant> started_at_, heard_majority_at_;
  bool has_lost_copies_ = false;
  bool was_ready_ = false;  // so a member that joins now has saved nothing before this start
};

}  // namespace tallyrun::engine
