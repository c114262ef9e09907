#pragma once

#include <nlohmann/json.hpp>

#include "lab/scoring/run.h"
#include "sim/flow/record.h"

namespace tallyrun::sim::flow {

using Figures = nlohmann::ordered_json;

// The figures of scenarios/SCORING.md that a run without processes and disks can have, under the same
// keys, and an account of all uplink capacity. What never happened is infinitely late.
Figures score(const Record& record);

// What became of each batch. The record must outlive it.
scoring::Run run_of(const Record& record);
// The part of the traffic that the plans moved between relays, since the sample before this one.
double plan_moved(const Record& record, std::size_t sample);

inline double to_milliseconds(Duration span) { return scoring::milliseconds_between(0s, span); }
inline double to_megabytes(Rate rate) { return rate / Rate::megabytes(1); }

}  // namespace tallyrun::sim::flow
