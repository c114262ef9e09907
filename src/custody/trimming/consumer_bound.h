#pragma once

#include "custody/trimming/ages.h"
#include "custody/trimming/checkpoints.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floor_tally.h"

namespace tallyrun::custody {

// Takes from this node's consumers their hold on what is past the operator's longest lag, or the governors'.
//
// The voters' floors also pass a member that is suspended, so they do not show that a consumer lags. The node
// measures that itself, and gives up under the governors' lag only what the others have given up already.
void bound_consumers(const Context& context, const Ages& ages, const FloorTally& tally,
                     Checkpoints& checkpoints, Consumers& consumers, Instant now);

}  // namespace tallyrun::custody
