// Which streams a node that has started still has to catch up on, before it calls itself ready.
//
// Each origin says how much it has saved, and that may be a lie. So a stream that stays behind is compared
// with the other members' copies. Whoever holds as much as a majority does has caught up, unless the roll
// call finds more. A lost disk spoils that comparison, so then members that are behind themselves do not
// count while the stream arrives.
#pragma once

#include "engine/roll_call.h"

namespace tallyrun::engine {

class CatchUp {
 public:
  explicit CatchUp(Parts& parts) : parts_{parts}, context_{parts.context} {}

  std::vector<MemberId> streams(Instant now) const;
  // Whether this node's copy, empty or old, may lie below a floor that it has had no time to fetch.
  bool may_jump(MemberId origin, Instant now) const;
  // Whether the node has waited for that stream so long that it compares its copy with the others'.
  bool may_waive(MemberId origin) const;
  // The origin may be lying, and so may a minority: it is enough to hold as much as a majority.
  void waive(MemberId origin);
  void tick(Instant now);
  void describe(custody::ChainReply& reply, Instant now) const;
  void on_chain_reply(MemberId peer, const custody::ChainReply& reply, Instant now);
  void on_holdings(MemberId peer, const custody::Holdings& holdings, Instant now) {
    roll_call_.on_holdings(peer, holdings, now);
  }

 private:
  struct Comparison {
    Instant since;
    std::map<MemberId, Offset> synced;  // what each peer first said, since the stream may grow for ever
    std::size_t turn = 0;               // among the peers
    bool is_waived = false;
  };

  bool is_behind(MemberId origin, Instant now) const;
  bool is_there(MemberId origin, Instant now) const;
  bool is_below_floor(MemberId origin) const;
  bool is_level(MemberId origin, const Comparison& comparison) const;
  void ask_around(MemberId origin, Comparison& comparison);
  void call_roll(Instant now);

  Parts& parts_;
  const custody::Context& context_;
  RollCall roll_call_{parts_};
  std::map<MemberId, Comparison> comparisons_;  // by origin
  std::set<MemberId> level_;
  std::map<MemberId, Instant> below_floor_at_;  // last, by origin
  std::optional<Instant> started_at_, heard_majority_at_;
  bool has_lost_copies_ = false;
  bool was_ready_ = false;  // so a member that joins now has saved nothing before this start
};

}  // namespace tallyrun::engine
