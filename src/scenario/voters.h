#pragma once

#include "plan/committee.h"
#include "scenario/scenario.h"

namespace tallyrun::scenario {

plan::Geography geography_of(const Scenario& scenario);

// The sites that vote, in order. Without a committee, that is all of up to a hundred, and otherwise the
// sixteen with the largest uplinks. Among equals, those seats are spread evenly over the list.
std::vector<std::size_t> voters_of(const Scenario& scenario);

}  // namespace tallyrun::scenario
