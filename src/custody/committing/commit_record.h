// The highest commit point that this disk has known of each stream. It never goes back, and is stored about
// once a second. So a node that restarts delivers without waiting for a quorum, and knows what it must not
// give up.
#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class CommitRecord {
 public:
  // Counts the changes.
  using Version = std::uint64_t;

  explicit CommitRecord(const Context& context);

  const std::map<MemberId, ledger::Tip>& points() const { return record_.points; }
  ledger::Tip of(MemberId origin) const;
  void raise(MemberId origin, const ledger::Tip& tip);
  // The copy no longer has that block: it was lost, ruined, or erased by order.
  void forget(MemberId origin);

  // Has the present points stored at once.
  Version hurry();
  bool is_stored(Version version) const { return version <= stored_; }
  void tick(Instant now);

 private:
  void store();

  const Context& context_;
  CommitsRecord record_;
  Version latest_ = 0, hurried_ = 0, stored_ = 0;
  bool is_storing_ = false;
  Instant store_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
