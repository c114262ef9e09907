// Some of the committed tips that a voter has trimmed of a stream that the keepers still hold. Four keepers
// are too few to tell a member that lags what is committed, or to sign its cuts. Without these, its consumers
// could read nothing of its backlog, and so it could trim nothing, until it had stored it all.
//
// A cut needs many voters to know the same tips. So each keeps the first one at or after every multiple of a
// step, in bytes. Steps are powers of two, so a voter with a shorter one has all that the others have.
#pragma once

#include "custody/keeping/records.h"
#include "custody/trimming/floors.h"
#include "quorum/voting.h"

namespace tallyrun::custody {

// The first tip from `offset` on that every voter remembers, if it has trimmed no more than `backlog_bytes`
// beyond the floor. It reads the disk, and goes no further than `last`.
absl::StatusOr<ledger::Tip> next_milestone(store::Archive& archive, MemberId origin, Offset offset,
                                           const ledger::Tip& last, Offset backlog_bytes,
                                           std::size_t streams);

class Milestones {
 public:
  Milestones(const Context& context, const Floors& floors, const quorum::Voting& voting);

  // The last one up to that height, or else the stream's beginning. Nothing unless the block there is
  // trimmed.
  std::optional<ledger::Tip> stand_in_for(MemberId origin, quorum::Height height) const;
  // Those before the base of the copy, which may then be trimmed.
  bool are_noted(MemberId origin) const;
  void tick(Instant now);

 private:
  void note(MemberId origin);
  void store();

  const Context& context_;
  const Floors& floors_;
  const quorum::Voting& voting_;
  MilestonesRecord record_;
  MemberMap<Offset> noted_;  // by origin: how far the copy has been searched
  std::set<MemberId> reading_;
  bool has_changed_ = false, is_storing_ = false;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
