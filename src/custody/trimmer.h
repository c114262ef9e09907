#pragma once

#include "custody/checkpoints.h"
#include "custody/spread.h"

namespace tallyrun::custody {

// Signs this origin's checkpoints. A point of the stream becomes one when the retention is over, every
// member has synced all before it, and every named consumer has passed it.
class Trimmer {
 public:
  Trimmer(Context& context, const RetryState& retries, const Spread& spread, const Consumers& consumers,
          Checkpoints& checkpoints);

  // `saved` is as far as the retry state goes.
  void tick(const ledger::Tip& saved, Instant now);
  // Who keeps the oldest point whose retention is over from becoming a checkpoint.
  std::vector<MemberId> pinned_by(Instant now) const;

 private:
  struct Candidate {
    ledger::Checkpoint checkpoint;  // not signed yet
    Instant saved_by;
  };

  void propose(const ledger::Tip& saved, Instant now);
  ledger::Sequence passed_by(MemberId member) const;
  bool has_aged(const Candidate& candidate, Instant now) const;

  Context& context_;
  const RetryState& retries_;
  const Spread& spread_;
  const Consumers& consumers_;
  Checkpoints& checkpoints_;
  std::deque<Candidate> candidates_;
  Instant propose_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
