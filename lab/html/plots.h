// Each plot is one HTML figure.
#pragma once

#include <string>

#include "lab/judge/report.h"

namespace tallyrun::lab::html {

std::string goodput_over_time(const Report& report);
std::string latency_over_time(const Report& report);
std::string latency_distribution(const Report& report);
std::string origins_against_fair_rates(const Report& report);
std::string use_of_uplinks(const Report& report);
std::string use_of_downlinks(const Report& report);

// Such as "pause 3, 7".
std::string name_of(const scenario::Event& event);
// The promise: two round trips.
inline double latency_limit_ms(const Report& report) {
  return ratio(2 * report.scenario.round_trip_max(), 1ms);
}

}  // namespace tallyrun::lab::html
