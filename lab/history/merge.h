#pragma once

#include "lab/history/history.h"

namespace tallyrun::lab {

// Joins the parts that several machines recorded; a whole history passes unchanged. Every site must be in
// exactly one. Nobody saw the events happen, so they are taken as declared: the scenario's own, and those in
// `faults`, which is more [[events]] in the same format.
absl::StatusOr<History> merge(std::vector<History> parts, const std::string& faults);

}  // namespace tallyrun::lab
