#pragma once

#include "custody/keeping/records.h"
#include "custody/talking/note.h"
#include "custody/trimming/floors.h"
#include "custody/trimming/lists.h"

namespace tallyrun::custody {

// A voter's record of where the streams stood when members fell silent. It serves two ends.
//
// A node goes away with its last blocks synced, but not yet seen to commit. On its return it asks the voters
// about them, who may have trimmed them by then. So a voter keeps the hashes of the blocks around there.
//
// A floor above a member's watermark may be that of its lost disk, or older than the member. But only the
// longest lag lets one pass blocks that came during its silence.
class Absences {
 public:
  using CommitPoint = std::function<ledger::Tip(MemberId origin)>;

  Absences(const Context& context, const LastNotes& notes, const Floors& floors, const Lists& lists,
           CommitPoint commit_point);

  // It notes nothing until it has been current: the floors pass the ends of a short copy without any lag.
  void tick(bool is_current, Instant now);
  // False while it still reads hashes of the blocks up to that height.
  [[nodiscard]] bool lets_go(MemberId origin, std::uint64_t height);
  // Of a block that this node has seen commit, and has trimmed.
  std::optional<ledger::Digest> hash_of(MemberId origin, std::uint64_t height) const;
  // The first few that are still silent, and past the longest lag in that stream.
  std::vector<MemberId> passed_in(MemberId origin) const;

 private:
  using Absence = AbsencesRecord::Absence;
  using Span = AbsencesRecord::Span;
  using Heights = std::shared_ptr<const std::vector<std::uint64_t>>;  // by origin

  struct Peer {
    Instant live_since = kNever;
    bool is_noted = false;  // since it was last heard
    Pulse pulse;
    Heights heard_at;  // null unless that was in this run
  };

  void measure_ends();
  void follow_peers(Instant now);
  void follow_roster();
  void note_returns(Instant now);
  // `has_waited`: a member that was never heard in this run has had the time.
  void note_departures(bool has_waited);
  Span span_of(MemberId origin, const std::set<MemberId>& members) const;
  void read(MemberId origin, std::uint64_t first, std::uint64_t last);
  void store();

  const Context& context_;
  const LastNotes& notes_;
  const Floors& floors_;
  const Lists& lists_;
  const CommitPoint commit_point_;
  AbsencesRecord record_;
  MemberMap<Peer> peers_;
  std::uint64_t roster_version_ = 0;
  Heights ends_;              // at the last tick
  Heights earlier_, latest_;  // a lease apart
  std::optional<Instant> sampled_at_;
  std::set<MemberId> reading_;  // origins
  bool has_caught_up_ = false, is_changed_ = false, is_storing_ = false;
};

}  // namespace tallyrun::custody
