// What is known of the members' second nodes. Only the peers that turn such a node away hear it, so their
// notes tell its member's node in service.
#pragma once

#include "base/incumbent.h"
#include "custody/state/context.h"
#include "custody/talking/note.h"

namespace tallyrun::custody {

class Standbys {
 public:
  Standbys(const Context& context, const LastNotes& notes) : context_{context}, notes_{notes} {}

  void on_turned_away(MemberId peer, const Candidacy& candidacy, Instant now);
  void on_note(MemberId peer, const Note& note);
  void tick(Instant now);
  void fill_in(Note& note, MemberId peer) const;

  // The highest that the release of that member's standby may have, if one is waiting. It may be this member.
  std::optional<ledger::FeatureLevel> level_of(MemberId member) const;
  // This member's other node has said, since it can last have served, that the stream lacks none of its
  // batches.
  bool is_own_clear(ledger::Incarnation epoch) const;

 private:
  struct Standby {
    Candidacy candidacy;
    std::uint64_t era = 0;  // of the node in service, and so of its disk
    Instant heard_at = kLongAgo;
    bool is_waiting = false;
    std::optional<ledger::Incarnation> heir_to;  // the epoch that has ended clear, for it to take over
  };

  std::size_t beyond_liars() const;

  const Context& context_;
  const LastNotes& notes_;
  std::map<MemberId, Standby> standbys_;
  std::optional<ledger::FeatureLevel> own_level_;
};

}  // namespace tallyrun::custody
