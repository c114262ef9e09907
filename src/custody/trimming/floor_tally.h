#pragma once

#include <deque>

#include "custody/talking/roster_agreement.h"
#include "custody/trimming/checkpoints.h"
#include "custody/trimming/lists.h"

namespace tallyrun::custody {

// What the voters' floors prove. One of a weak quorum is honest, so nobody who is awaited needs what lies
// below the floors of so many. A floor counts unless this node's copy contradicts it.
//
// A roster says whose signatures count, so nothing is counted until the peers have said that they have no
// newer one.
class FloorTally {
 public:
  // Each is the highest that a weak quorum has reached, so they need not be of one block.
  struct Reached {
    std::uint64_t height = 0;
    ledger::Sequence next_sequence = 0;
    std::uint64_t ripe = 0;
    // A copy that begins no higher can start all others again, should they lose their disks.
    std::uint64_t provable = 0;
    // By floors that lie on this node's copy, which is thereby committed so far, though nobody votes.
    std::uint64_t on_copy = 0;
    Offset offset = 0;  // by all floors, wherever they lie
  };

  FloorTally(const Context& context, const RosterAgreement& agreement, const Lists& lists,
             const Floors& floors, Checkpoints& checkpoints)
      : context_{context}, agreement_{agreement}, lists_{lists}, floors_{floors}, checkpoints_{checkpoints} {}

  void follow_roster() { streams_ = {}; }
  void tick(Instant now);

  const Reached& reached(MemberId origin) const { return streams_.of(origin).reached; }
  // The highest tip that any voter names, if the copy cannot show it to be settled there. Or else Tip{}.
  const ledger::Tip& foreign(MemberId origin) const { return streams_.of(origin).foreign; }
  bool is_foreign(MemberId origin, const ledger::Tip& tip) const;
  // The voters that have lately named each such tip. A weak quorum's word proves all of it.
  std::vector<std::pair<ledger::Tip, std::vector<MemberId>>> namings(MemberId origin) const;
  // What this voter names besides its own floor. That is where its copy is to begin, unless it is one of a
  // few whose floors stand still at different tips. All that are ahead then name the lowest, which proves it.
  const ledger::Tip& second_naming(MemberId origin) const;
  // Of a quorum, in this run.
  bool has_counted() const { return has_counted_; }

 private:
  struct Stream {
    Reached reached;
    std::uint64_t sound = 0;  // the height up to which the node can make its own checkpoints
    ledger::Tip foreign;
    ledger::Tip agreed;  // at `reached.height`, if this voter must name that
    Instant risen_at;
    std::map<MemberId, std::deque<ledger::Tip>> named;  // by voter; only while there is a foreign one
  };

  std::vector<const ledger::FloorList*> without_lost_history(MemberId origin,
                                                             std::vector<const ledger::FloorList*> lists);
  void count(MemberId origin, std::span<const ledger::FloorList* const> lists, bool is_damaged);
  void agree(MemberId origin, bool has_risen, Instant now);

  const Context& context_;
  const RosterAgreement& agreement_;
  const Lists& lists_;
  const Floors& floors_;
  Checkpoints& checkpoints_;
  MemberMap<Stream> streams_;
  std::size_t weak_quorum_ = 0;  // the roster counts all members for it
  bool has_counted_ = false;
};

}  // namespace tallyrun::custody
