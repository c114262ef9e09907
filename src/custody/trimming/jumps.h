#pragma once

#include "custody/trimming/clearance.h"

namespace tallyrun::custody {

// Decides when this node may give up a gap in another member's stream, and go on from a checkpoint after it.
//
// Nobody trims what a member has not confirmed, so an intact node can always fetch its gap. Only one that is
// new, or has lost data, may find the gap trimmed. The origin's word is no proof of that, so the node asks
// every member what it knows of the gap. It jumps to a checkpoint if
//   - more members than may be faulty, and at least two, stand for that very checkpoint: the origin by its
//     signature, and the others by having trimmed there; or
//   - too few intact members are left for that: every other one has trimmed the gap, or is new, or has lost
//     data of the stream. The node itself must be new, or have lost data, or have nothing left to keep.
//
// If such a node has had no byte of its gap for a lease, and has no path to those that are ready to trim it,
// their word counts as if they had trimmed.
class Jumps {
 public:
  Jumps(Context& context, Keeper& keeper, const Ages& ages, const Clearance& clearance,
        Checkpoints& checkpoints);

  void on_note(MemberId peer, const Note& note);
  void on_query(MemberId peer, const GapQuery& query);
  void on_reply(MemberId peer, const GapReply& reply);
  // Its signature has been checked.
  void on_checkpoint(const ledger::Checkpoint& checkpoint, Instant now);
  void poll();
  void tick(Instant now);

 private:
  struct Gap {
    Offset from = 0;
    Instant found_at;
    std::map<MemberId, GapReply::Answer> answers;
  };

  std::optional<Offset> first_missing(MemberId origin) const;
  bool doubts_all_replicas() const;
  // Whether this node may lack a part of the stream that was rightly trimmed.
  bool may_have_missed(MemberId origin) const;
  bool has_lost_part_of(MemberId origin) const;  // as its own disk shows
  GapReply::Answer answer(MemberId origin, Offset from) const;
  void complain(MemberId origin, const Gap& gap);
  void open_gaps(Instant now);
  void ask(MemberId peer);
  std::vector<MemberId> sources(MemberId origin, const Gap& gap, Instant now) const;
  bool is_out_of_reach(MemberId origin, const Gap& gap, Instant now) const;
  bool is_beyond_recovery(MemberId origin, const Gap& gap, Instant now) const;

  Context& context_;
  Keeper& keeper_;
  const Ages& ages_;
  const Clearance& clearance_;
  Checkpoints& checkpoints_;
  std::vector<store::Damage> damage_;  // as of the last tick
  std::map<MemberId, Gap> gaps_;       // by origin
  std::size_t turn_ = 0;               // among the origins
  Instant ask_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
