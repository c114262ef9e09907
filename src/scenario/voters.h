#pragma once

#include "plan/committee.h"
#include "scenario/scenario.h"

namespace tallyrun::scenario {

plan::Geography geography_of(const Scenario& scenario);

// The sites that vote, in order. Without a committee they are a roster's default: the first hundred.
std::vector<std::size_t> voters_of(const Scenario& scenario);

}  // namespace tallyrun::scenario
