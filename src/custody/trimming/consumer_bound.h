#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/checkpoints.h"
#include "custody/trimming/consumers.h"

namespace tallyrun::custody {

// Takes from this node's consumers their hold on what is past the operator's longest lag.
inline void bound_consumers(const Context& context, const Ages& ages, Checkpoints& checkpoints,
                            Consumers& consumers, Instant now) {
  if (context.settings.consumer_lag == Duration{}) return;
  const Duration age = context.roster->retention + context.settings.consumer_lag;
  for (const ledger::Member* member : context.roster->everybody()) {
    const MemberId origin = member->id;
    const Goal overdue{.height = std::min(checkpoints.settled(origin), ages.height_held_for(origin, age))};
    const ledger::Checkpoint* last = checkpoints.reach(origin, Checkpoints::Use::kOverdue, overdue, now);
    consumers.pass_over(origin, last != nullptr ? last->tip.next_sequence : 0);
  }
}

}  // namespace tallyrun::custody
