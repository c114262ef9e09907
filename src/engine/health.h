// All that a node owes: its own log, every stream that is not yet erased as far as it is committed, and the
// order's cuts. It is healthy only if it lacks none of that, since its operator may then give up another
// member's disk. Saving and reading do not wait for it.
#pragma once

#include "engine/parts.h"

namespace tallyrun::engine {

class Health {
 public:
  explicit Health(const Parts& parts) : parts_{parts}, context_{parts.context} {}

  void tick(Instant now);

  bool owes_anything() const { return parts_.orderer.lacks_cuts() || !streams_behind().empty(); }
  std::vector<MemberId> streams_behind() const;
  // Of one of those: it stands still.
  bool is_stalled(MemberId origin, Instant now) const;
  Instant moved_at(MemberId origin) const;
  // Whether this node's copy, empty or old, may lie below a floor that it has had no time to fetch.
  bool may_jump(MemberId origin, Instant now) const;
  // Why readers of committed batches wait. Empty unless that has lasted for a lease.
  std::string why_readers_wait(Instant now) const;
  // The streams whose batches have waited here for two leases without a commit. Without a quorum, also its
  // own.
  std::vector<MemberId> streams_not_committing(Instant now) const;

 private:
  struct Uncommitted {
    ledger::Sequence first = 0;
    Instant since;
  };

  std::optional<ledger::Tip> end_owed(MemberId origin) const;
  bool is_behind(MemberId origin) const;
  void note_uncommitted(Instant now);
  std::string lack_of_quorum(Instant now) const;

  const Parts& parts_;
  const custody::Context& context_;
  std::map<MemberId, Instant> behind_;  // when each of those streams last moved
  std::map<MemberId, Uncommitted> uncommitted_;
  std::map<MemberId, std::uint64_t> damaged_;  // bytes, by origin
  std::optional<Instant> started_at_, heard_majority_at_;
  // After a start it also waits for what each origin says that it has saved, since its readers may have had
  // that. But not for long: the word may be false.
  bool awaits_origins_ = true;
};

}  // namespace tallyrun::engine
