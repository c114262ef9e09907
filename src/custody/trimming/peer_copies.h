#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "custody/delivering/feed.h"
#include "custody/talking/outbox.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// What the other members say of their copies. That is asked only in trouble: by a node that has no room or
// lacks what the governors have given up, or about a stream that they have ended.
//
// Nothing is stored. A member's words lapse when it is out of reach or starts again, and with the roster.
class PeerCopies {
 public:
  PeerCopies(const Context& context, Outbox& outbox, const Feed& feed, const Floors& floors)
      : context_{context}, outbox_{outbox}, feed_{feed}, floors_{floors} {}

  void follow_roster() { peers_ = {}; }
  void on_note(MemberId peer, const Note& note);
  void on_query(MemberId peer, const KeepingQuery& query, ledger::Incarnation epoch);
  void on_keeping(MemberId peer, const Keeping& keeping);
  // The questions of a few peers leave at each tick, about all streams together.
  void tick(Instant now);

  // Up to `goal`: the first batch that fewer than a weak quorum of the voters know to be committed.
  ledger::Sequence committed_elsewhere(MemberId origin, ledger::Sequence goal);
  // A peer in touch, and not suspended, that says so or has yet to answer. All are asked again: such a word
  // can lapse.
  std::optional<MemberId> who_says(MemberId origin, absl::FunctionRef<bool(const Keeping::Word&)> says_so);
  // Of the peers that are not suspended.
  bool is_anybody_away() const;
  bool is_anybody_in_touch() const;

 private:
  struct Peer {
    ledger::Incarnation incarnation = 0;  // the last that it has claimed
    bool is_away = false;
    std::map<MemberId, Keeping::Word> words;  // by origin; blank until it answers
    std::set<MemberId> questions;
  };

  Keeping::Word own_word(MemberId origin, std::span<const store::Damage> damage) const;
  // Blank if there is none.
  Keeping::Word ask(MemberId peer, MemberId origin);

  const Context& context_;
  Outbox& outbox_;
  const Feed& feed_;
  const Floors& floors_;
  MemberMap<Peer> peers_;
  std::size_t turn_ = index_of(context_.self);  // among the peers
};

}  // namespace tallyrun::custody
