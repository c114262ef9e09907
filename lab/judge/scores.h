// The parts of the report that only the lab has; lab/scoring computes the rest. Each function fills in its
// own.
#pragma once

#include "lab/judge/fates.h"

namespace tallyrun::lab {

// Each adds its violations too.
void judge_tentative(const Fates& fates, Report& report);
absl::Status judge_certificates(const Fates& fates, Report& report);
void judge_trimming(const Fates& fates, Report& report);
// Whether the plans came to rest. Needs the throughput.
void score_churn(const History& history, Report& report);
// Links, disks, memory and processors. Needs the throughput.
void score_costs(const History& history, const scoring::Run& run, Report& report);
// The run second by second, and the distribution of its latencies.
void add_curves(const scoring::Run& run, Report& report);

}  // namespace tallyrun::lab
