// On which streams this node is not current, or cannot tell. It is healthy only if there is none.
//
// After a start it is behind until it holds what each origin says it has saved, or a roll call finds no
// member with more. Afterwards it is behind again only on the word of two, so that no one member can take
// away the health of all running nodes.
#pragma once

#include "engine/roll_call.h"

namespace tallyrun::engine {

class CatchUp {
 public:
  explicit CatchUp(Parts& parts) : parts_{parts}, context_{parts.context} {}

  std::vector<MemberId> streams(Instant now) const;
  // Of one of those: it stands still.
  bool is_stalled(MemberId origin) const;
  // Whether this node's copy, empty or old, may lie below a floor that it has had no time to fetch.
  bool may_jump(MemberId origin, Instant now) const;
  bool may_waive(MemberId origin) const;
  // Members may be lying about it: in this run it is enough that no weak quorum holds more.
  void waive(MemberId origin) { progress_[origin].is_waived = true; }
  void tick(Instant now);
  void describe(custody::ChainReply& reply, Instant now) const;
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now) {
    roll_call_.on_holdings(peer, holdings, now);
  }

 private:
  using Stream = custody::Feed::Stream;

  struct Progress {
    Offset goal = 0;  // how far the stream was said to go, when the last goal had been reached
    Instant goal_set_at = kNever, current_at = kLongAgo, moved_at = kLongAgo;
    bool is_doubted = false;  // the node has been out of touch, or the stream halted, since it was current
    bool is_waived = false;
  };

  bool is_behind(MemberId origin, Instant now) const;
  bool is_starting(const Stream& stream) const { return !has_caught_up_ && stream.is_behind(); }
  bool awaits_origin(MemberId origin, const Stream& stream) const;
  bool is_out_of_touch(Instant now) const;
  bool moves(MemberId origin, Instant now) const;
  bool may_lag(MemberId origin, const Stream& stream) const;
  void find_damage();
  void set_goals(Instant now);
  void call_roll(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  Vigil vigil_{parts_};
  RollCall roll_call_{parts_, vigil_};
  MemberMap<Progress> progress_;  // by origin
  std::set<MemberId> damaged_;
  std::optional<Instant> started_at_, heard_majority_at_;
  Instant in_touch_at_;  // last, with a majority
  bool has_lost_copies_ = false;
  bool has_caught_up_ = false;  // on all streams at once, since the start
};

}  // namespace tallyrun::engine
