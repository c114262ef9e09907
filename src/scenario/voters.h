#pragma once

#include "scenario/scenario.h"

namespace tallyrun::scenario {

// The sites that vote, in order: all of up to a hundred, and otherwise the sixteen with the largest uplinks.
// Among equals, the seats are spread evenly over the list.
std::vector<std::size_t> voters_of(const Scenario& scenario);

}  // namespace tallyrun::scenario
