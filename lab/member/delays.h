// What the node added to the way of a batch, by the stand-ins' and the clients' records.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/load/clock.h"
#include "lab/member/peers.h"

namespace tallyrun::lab::member {

// A batch can be delivered once all of its block, and of those before it, has been sent. A violation is a
// batch that was read wrong, twice or out of order, or never, or one of the node's own that never left it.
nlohmann::ordered_json judge_delays(const scenario::Scenario& scenario, Clock clock, Peers& all,
                                    const SiteHistory& clients);

}  // namespace tallyrun::lab::member
