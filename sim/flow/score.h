#pragma once

#include <nlohmann/json.hpp>

#include "sim/flow/deliveries.h"

namespace tallyrun::sim::flow {

using Figures = nlohmann::ordered_json;

// The figures of scenarios/SCORING.md that a run without processes and disks can have, under the same
// keys, and an account of all uplink capacity. What never happened is infinitely late.
Figures score(const Deliveries& deliveries);

double to_milliseconds(Duration span);
double to_megabytes(Rate rate);

}  // namespace tallyrun::sim::flow
