// Where a committed reader's time goes. Each figure is a p99 over the scored batches, from saved until the
// last other site has got so far.
#pragma once

#include "sim/flow/record.h"

namespace tallyrun::sim::flow {

// It has stored the batch.
double tentative_p99_ms(const Record& record);
// It could commit the batch, if each vote left as its voter stored the block, and was never lost or queued.
double instant_votes_p99_ms(const Record& record);
// It could commit the batch, if the block too went straight to everybody and took no time but the distance.
double distance_p99_ms(const Record& record);

}  // namespace tallyrun::sim::flow
