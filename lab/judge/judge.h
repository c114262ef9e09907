// From a history to its report, for programs and for people.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/judge/report.h"

namespace tallyrun::lab {

absl::StatusOr<Report> judge(const History& history);

// Whatever is infinite or was not measured is null.
nlohmann::ordered_json keys_of(const Yardstick& machine);
std::string to_json(const Report& report);
// A few lines.
std::string verdict(const Report& report);

}  // namespace tallyrun::lab
