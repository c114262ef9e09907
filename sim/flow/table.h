// Figures as text for a terminal.
#pragma once

#include <string>
#include <vector>

#include "sim/flow/score.h"

namespace tallyrun::sim::flow {

// A line for each key.
std::string as_list(const Figures& figures);
// A line for each row, under the keys of the first, which all rows share.
std::string as_table(const std::vector<Figures>& rows);

}  // namespace tallyrun::sim::flow
