// The figures of scenarios/SCORING.md that are about faults and changes.
#pragma once

#include "sim/flow/deliveries.h"

namespace tallyrun::sim::flow {

// One site under one fault.
struct Absence {
  std::size_t site = 0;
  Period fault;
  Duration caught_up_at{};
};

std::vector<Absence> absences(const Deliveries& deliveries);
Latencies bystander_latencies(const Deliveries& deliveries, std::span<const Absence> absences, Period period);
// For a stretch that begins with a change of links or load.
Duration recovery_time(const Deliveries& deliveries, Period stretch);
// The part of the traffic that the plans moved between relays, since the sample before this one.
double plan_moved(const Record& record, std::size_t sample);

}  // namespace tallyrun::sim::flow
