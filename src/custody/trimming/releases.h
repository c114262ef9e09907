#pragma once

#include "custody/keeping/keeper.h"
#include "custody/talking/message.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// How far each stream may be trimmed without this node being asked again. No hold below that can be kept.
//
// A node stores what it releases before it says so. But a floor may have been signed on the word of a disk
// that is lost, or before this node joined, and its origin need not have shown it to anybody. Every member
// had released that much, so the node inherits the word of any one honest voter: of f + 1 voters, the
// highest.
class Releases {
 public:
  Releases(const Context& context, Outbox& outbox, Kept<&Memory::releases> memory, const Floors& floors);

  // The node is about to agree that the batches before `next` may go. It cannot take that back.
  void release(MemberId origin, ledger::Sequence next, Instant now);
  // As far as that is stored.
  ledger::Sequence released(MemberId origin) const;
  // No floor lies beyond this, shown or not, and no crash makes it rise. Only while it `can_hold`.
  ledger::Sequence holds_from(MemberId origin) const;
  // Of the floor that this node knows.
  ledger::Sequence floor_at(MemberId origin) const {
    return floors_.known(origin).checkpoint.tip.next_sequence;
  }
  bool can_hold() const { return is_known() && memory_.stored().inherited.has_value(); }

  // The disk was old or empty.
  void on_recovered(Instant now);
  void follow_roster();

  // These only in service. Until then the disk may be old, and a voter may still count on its word.
  void tick(Instant now);
  void on_query(MemberId peer, const ReleasesQuery& query);
  void on_reply(MemberId voter, const ReleasesReply& reply, Instant now);

 private:
  bool is_known() const { return memory_.latest().inherited.has_value(); }
  ledger::Sequence safe_from(MemberId origin) const;
  ledger::Sequence own_bound(MemberId origin) const;
  bool is_curious() const;
  bool has_told_all(MemberId voter) const;
  void ask(MemberId voter);
  void inherit(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::releases> memory_;
  const Floors& floors_;
  std::map<MemberId, std::vector<ledger::Sequence>> told_;  // by voter, and then by origin
  std::set<MemberId> ignorant_;                             // voters that are inheriting too
  Instant ask_at_ = kLongAgo, patient_until_ = kNever;
};

}  // namespace tallyrun::custody
