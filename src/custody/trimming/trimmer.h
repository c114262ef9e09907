#pragma once

#include "custody/saving/saver.h"
#include "custody/trimming/checkpoints.h"
#include "custody/trimming/spread.h"

namespace tallyrun::custody {

// Signs this origin's checkpoints. A waypoint becomes one when the retention is over, every member has
// synced all before it, and every named consumer has passed it.
class Trimmer {
 public:
  Trimmer(Context& context, Keeper& keeper, const Saver& saver, const Spread& spread,
          const Consumers& consumers, Checkpoints& checkpoints);

  // These two only in service.
  void tick(Instant now);
  // Who keeps the oldest waypoint from becoming a checkpoint, well after its retention.
  std::vector<MemberId> pinned_by() const;

 private:
  Waypoint waypoint_here() const;
  void add_waypoint(Memory& memory);
  void shorten_replay(Memory& memory);
  void sign_checkpoint(Memory& memory, Instant now);
  ledger::Sequence passed_by(MemberId member) const;
  Duration overdue(const Waypoint& waypoint) const;

  Context& context_;
  Keeper& keeper_;
  const Saver& saver_;
  const Spread& spread_;
  const Consumers& consumers_;
  Checkpoints& checkpoints_;
  std::optional<Duration> added_at_;  // in uptime
  std::optional<Waypoint> next_replay_from_;
};

}  // namespace tallyrun::custody
