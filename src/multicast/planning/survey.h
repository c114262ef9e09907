// What follows from the peers' reports and round trips, besides the plan.
#pragma once

#include "multicast/state/context.h"

namespace tallyrun::multicast {

// Renews the context's neighbours and timing, and the round trip in its report.
void survey_network(Context& context, Instant now);

// How much later than its successors a chunk may come in the normal way.
Duration chunk_patience(const Context& context, Instant now);

}  // namespace tallyrun::multicast
