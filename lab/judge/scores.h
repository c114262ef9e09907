// The scores of scenarios/SCORING.md, by subject. Each function fills in its part of the report.
#pragma once

#include "lab/judge/phases.h"

namespace tallyrun::lab {

void score_throughput(const Fates& fates, std::span<const Phase> phases, Report& report);
void score_latency(const Fates& fates, Report& report);
// Catching up, and what bystanders saw meanwhile.
void score_faults(const Fates& fates, Report& report);
// Recovery, and whether the plans came to rest. Needs the throughput.
void score_changes(const Fates& fates, std::span<const Phase> phases, Report& report);
// Links, memory and processors. Needs the throughput.
void score_costs(const Fates& fates, std::span<const Phase> phases, Report& report);

}  // namespace tallyrun::lab
