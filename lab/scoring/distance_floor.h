// How soon batches could be committed at the last site, if only the distances and the uplinks' rates counted.
#pragma once

#include "scenario/scenario.h"

namespace tallyrun::scoring {

// Syncs, queues and the time on the wire count as nothing, and votes go straight to everybody. But no uplink
// carries more than its rate, so a byte may have to take a relay, which sends it to all. Origins count by
// their fair rates, as the scored period begins. Each quantile is the best that any choice of relays gives,
// so no single choice may reach both.
struct DistanceFloor {
  Duration p50{}, p99{};
};

DistanceFloor distance_floor(const scenario::Scenario& scenario);

}  // namespace tallyrun::scoring
