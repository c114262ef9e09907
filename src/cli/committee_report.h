// What `tallyrun plan` says of a committee: who would vote, and what that gains and costs.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/plan_report.h"

namespace tallyrun::cli {

// Empty, or null, if the regions are unknown or the network has no more members than seats.
std::string committee_as_text(const PlannedNetwork& network);
nlohmann::ordered_json committee_as_json(const PlannedNetwork& network);

}  // namespace tallyrun::cli
