// Some of the committed tips at which a voter has trimmed a stream that the keepers still hold. Four keepers
// are too few to tell a returning member what is committed. Without these, it could read nothing of its
// backlog, and so trim nothing, until it had stored it all.
#pragma once

#include "custody/keeping/records.h"
#include "custody/trimming/floors.h"
#include "quorum/voting.h"

namespace tallyrun::custody {

class Milestones {
 public:
  Milestones(const Context& context, const Floors& floors, const quorum::Voting& voting);

  // The last one up to that height, if the block there is trimmed. Otherwise null.
  const ledger::Tip* stand_in_for(MemberId origin, quorum::Height height) const;
  void tick(Instant now);

 private:
  void follow(MemberId origin);

  const Context& context_;
  const Floors& floors_;
  const quorum::Voting& voting_;
  MilestonesRecord record_;
  bool has_changed_ = false, is_storing_ = false;
  Instant look_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
