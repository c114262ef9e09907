#pragma once

#include "custody/keeping/keeper.h"
#include "custody/talking/note.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// How far this node has released each stream: nobody need keep those batches for it any more. A release is
// stored before it is told, and is never taken back, so no consumer's hold below it can be kept.
//
// A stream is in doubt while it may have a floor that this disk never released: the node is new, has lost a
// disk, or was suspended. The doubt ends once it has the floor that the origin names after hearing of that,
// or the keepers have no higher one.
class Releases {
 public:
  Releases(const Context& context, Kept<&Memory::releases> memory, const Floors& floors)
      : context_{context}, memory_{memory}, floors_{floors} {}

  // The batches before `next`.
  void release(MemberId origin, ledger::Sequence next, Instant now);
  // As far as that is stored.
  ledger::Sequence released(MemberId origin) const;
  // The first batch that the others still keep for a consumer of this node.
  ledger::Sequence holds_from(MemberId origin) const;
  // Of the floor that this node knows.
  ledger::Sequence floor_at(MemberId origin) const {
    return floors_.known(origin).checkpoint.tip.next_sequence;
  }

  bool is_in_doubt(MemberId origin) const;
  // It has lost no disk, so a stream that is in doubt is one that it has yet to begin, or it was suspended.
  bool has_first_disk() const;
  // The doubt is new, and the keepers should be asked for their floors too: the origin may not say.
  bool is_inquiring(MemberId origin) const { return is_doubt_new_ && !can_hold_ && is_in_doubt(origin); }
  // False for the moment in which doubts are likely to end, since a hold may then prove to be too late.
  bool can_hold() const { return can_hold_ || context_.roster->find(context_.self) == nullptr; }
  // The disk was old or empty.
  void doubt_all(Instant now);
  void end_doubt(MemberId origin) {
    named_.erase(origin);
    memory_.change(kNever).beyond_doubt.insert(origin);
  }
  void follow_roster(Instant now);

  // These only in service. The note must know of this start.
  void on_note(MemberId origin, const Note& note);
  void tick(Instant now);

 private:
  bool is_suspended_in(const ledger::Roster& roster) const;

  const Context& context_;
  Kept<&Memory::releases> memory_;
  const Floors& floors_;
  std::map<MemberId, std::uint64_t> named_;  // by origin: the height of the floor that ends the doubt
  Instant patient_until_ = kNever;
  bool can_hold_ = false, is_doubt_new_ = false;
};

}  // namespace tallyrun::custody
