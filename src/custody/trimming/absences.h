#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

// Lets a member that the floors have passed read all that it holds.
//
// A node goes away with its last blocks synced, but not yet seen to commit. On its return it asks the voters
// about them, who may have trimmed them by then. So a voter notes where the streams stood when a member fell
// silent, and keeps the hashes of the blocks around there when it trims them.
class Absences {
 public:
  using CommitPoint = std::function<ledger::Tip(MemberId origin)>;

  Absences(const Context& context, CommitPoint commit_point);

  void tick(Instant now);
  // False while it still reads hashes of the blocks up to that height.
  [[nodiscard]] bool lets_go(MemberId origin, std::uint64_t height);
  // Of a block that this node has seen commit, and has trimmed.
  std::optional<ledger::Digest> hash_of(MemberId origin, std::uint64_t height) const;

 private:
  using Absence = AbsencesRecord::Absence;
  using Span = AbsencesRecord::Span;
  using Heights = std::map<MemberId, std::uint64_t>;  // by origin

  struct Peer {
    Instant live_since = kNever;
    bool was_heard = false;  // in this run
    bool is_noted = false;   // since it was last heard
  };

  Heights ends() const;
  void note_returns(Instant now);
  // `has_waited`: a member that was never heard in this run has had the time.
  void note_departures(bool has_waited);
  std::map<MemberId, Span> spans() const;
  void read(MemberId origin, std::uint64_t first, std::uint64_t last);
  void store();

  const Context& context_;
  const CommitPoint commit_point_;
  AbsencesRecord record_;
  MemberMap<Peer> peers_;
  Heights earlier_, latest_;  // a lease apart
  std::optional<Instant> sampled_at_;
  std::set<MemberId> reading_;  // origins
  bool is_changed_ = false, is_storing_ = false;
};

}  // namespace tallyrun::custody
