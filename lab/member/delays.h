// What the node added to the way of a batch, by the stand-ins' and the subscriber's records.
#pragma once

#include <nlohmann/json.hpp>

#include "lab/load/clock.h"
#include "lab/member/stand_in.h"

namespace tallyrun::lab::member {

// A batch can be delivered once all of its block, and of those before it, has been sent. A violation is a
// batch that was read wrong, twice or out of order, or never.
nlohmann::ordered_json judge_delays(const scenario::Scenario& scenario, Clock clock,
                                    std::deque<StandIn>& peers, const SiteHistory& subscriber);

}  // namespace tallyrun::lab::member
