#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "custody/state/context.h"
#include "custody/talking/outbox.h"

namespace tallyrun::custody {

// What the other members say that they have released of each stream, and that they keep.
//
// Each stream ranks the members. A node may rely on as many above it as the roster has keepers. The first
// few have nobody to rely on, so they need every member's release. Words are pulled: a question that those
// at hand do not settle is put to whoever could settle it. So a node hears all members about the few streams
// that it keeps, a few members about each other stream, and nobody about a stream that stands still.
//
// Nothing is stored. A member's words lapse when it is out of reach or starts again, and with the roster.
class Keepers {
 public:
  Keepers(const Context& context, Outbox& outbox) : context_{context}, outbox_{outbox} {}

  void follow_roster();
  // Names the ranking. A copy counts only if its holder has answered under the same.
  ledger::Mark roster() const { return roster_; }
  void on_note(MemberId peer, const Note& note);
  void on_keeping(MemberId peer, const Keeping& keeping);
  // It has a higher floor now, so only the words of the first ranks are still worth their memory.
  void on_floor(MemberId origin);
  // The questions of a few peers leave at each tick, about all streams together.
  void ask(MemberId peer, MemberId origin) { peers_[peer].questions.insert(origin); }
  void tick(Instant now);

  // These ask for what they lack.

  // From `from` up to `goal`: the first batch that too few members above this node keep.
  ledger::Sequence kept_above(MemberId origin, ledger::Sequence from, ledger::Sequence goal);
  // Up to `goal`: the first batch that another member has not released. Suspended ones do not count.
  ledger::Sequence released_by_all(MemberId origin, ledger::Sequence goal);
  // Up to `goal`: the first batch that fewer than a weak quorum of the voters know to be committed.
  ledger::Sequence committed_elsewhere(MemberId origin, ledger::Sequence goal);
  // Enough members above this node have taken that floor, or all have released it.
  bool confirm(MemberId origin, const ledger::Tip& floor);
  // The keepers that must yet fetch this node's copy, from `from` up to `goal`, before it may leave.
  std::vector<MemberId> awaited_heirs(MemberId origin, ledger::Sequence from, ledger::Sequence goal);
  // If too few members above this node have a whole copy or are fetching one: how many turns to make that up
  // come before this node's.
  std::optional<int> turn_to_stand_in(MemberId origin);
  // Some peer has all from that floor up to `goal`.
  bool can_supply(MemberId origin, const ledger::Tip& floor, ledger::Sequence goal);
  // A peer in touch, and not suspended, that says so or has yet to answer. All are asked again: such a word
  // can lapse.
  std::optional<MemberId> who_says(MemberId origin, absl::FunctionRef<bool(const Keeping::Word&)> says_so);
  // If every peer in touch lacks the batch `needed`: the one whose copy begins soonest after it, or else this
  // node, and where that begins.
  std::optional<std::pair<MemberId, ledger::Sequence>> first_copy_after(MemberId origin,
                                                                        ledger::Sequence needed,
                                                                        bool counts_damaged);
  // A keeper in touch, other than the origin, has released the batches before `goal`.
  bool has_another_released(MemberId origin, ledger::Sequence goal);
  // Every keeper in touch says so, leaving the origin aside.
  bool have_no_floor_above(MemberId origin, std::uint64_t height);
  // Every keeper has taken it, in touch or not.
  bool have_all_taken(MemberId origin, const ledger::Tip& floor);
  // So some honest voter has.
  bool has_weak_quorum_taken(MemberId origin, const ledger::Tip& floor);
  // More voters than may lie have not taken it, and keep the batch `needed`.
  bool can_honest_voter_supply(MemberId origin, const ledger::Tip& floor, ledger::Sequence needed);
  // Some keeper in touch has not taken it, and may keep the batch `needed` or is one of the `witnesses`.
  bool object(MemberId origin, const ledger::Tip& floor, ledger::Sequence needed,
              std::span<const MemberId> witnesses);

  // The first few peers that are in touch.
  std::vector<MemberId> in_touch(MemberId origin) const;
  // The first few, in touch or not.
  std::span<const MemberId> appointed(MemberId origin) const;
  // This node is one of those, or stands in for one that is out of touch.
  bool is_keeper(MemberId origin) const;
  // Fewer than the members, so that somebody can rely on them.
  bool are_few() const { return awaited_.size() >= context_.roster->keepers; }
  // Only an origin raises its floor.
  bool may_floor_rise(MemberId origin) const {
    return origin == context_.self || (context_.is_peer(origin) && peers_.of(origin).is_live);
  }
  // So few peers are in touch that all may be hostile. They make no quorum either.
  bool may_hear_only_liars() const;
  bool is_anybody_away() const { return !away_.empty(); }
  // The peers that are not suspended.
  const std::vector<MemberId>& awaited() const { return awaited_; }
  // Those who are away; or else those who do not release `goal` though they are asked to.
  std::vector<MemberId> holding_back(MemberId origin, ledger::Sequence goal) const;
  // Those who call themselves willing, but have released nothing beyond `floor`.
  std::vector<MemberId> willing_in_vain(MemberId origin, ledger::Sequence floor) const;

 private:
  struct Heard {
    Keeping::Word word;
    int asked_in_vain = 0;
  };
  struct Peer {
    ledger::Incarnation incarnation = 0;  // the last that it has claimed
    bool is_live = false;
    std::map<MemberId, Heard> streams;
    std::set<MemberId> questions;
  };

  const std::vector<MemberId>& ranking(MemberId origin) const { return rankings_.of(origin); }
  // Blank if there is none.
  Keeping::Word word_of(MemberId peer, MemberId origin) const;
  // Up to `goal`: what enough members above this node say, and whether enough may yet get there.
  std::pair<std::uint64_t, bool> said_above(MemberId origin, std::uint64_t Keeping::Word::*field,
                                            ledger::Sequence from, std::uint64_t goal);
  void send_questions(MemberId id, Peer& peer);

  const Context& context_;
  Outbox& outbox_;
  ledger::Mark roster_ = 0;
  MemberMap<std::vector<MemberId>> rankings_;  // by origin: the keepers, and those who may stand in for them
  std::vector<MemberId> awaited_, away_;
  MemberMap<Peer> peers_;
  std::size_t turn_ = index_of(context_.self);  // among the peers
  std::map<MemberId, std::size_t> true_since_;  // by origin: the turn since which a true floor has waited
};

}  // namespace tallyrun::custody
