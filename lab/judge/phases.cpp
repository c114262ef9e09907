#include "lab/judge/phases.h"

#include <set>

namespace tallyrun::lab {
namespace {

Phase phase_of(const Fates& fates, Period period) {
  Phase phase{period, fates.scenario().plan_at(period.begin)};
  for (plan::Site& site : phase.sites) site.demand = {};
  for (const Fate& fate : fates.all()) {
    if (!period.contains(fate.offer->due)) continue;
    phase.sites[fate.origin].demand += Rate::of(fate.offer->bytes, period.length());
  }
  phase.fair_rates = plan::fair_rates(phase.sites);
  phase.optimum = plan::optimum(phase.sites);
  return phase;
}

std::set<Duration> changes_and_end(const scenario::Scenario& scenario) {
  std::set<Duration> times{scenario.load_end()};
  for (const scenario::Event& event : scenario.events) {
    if (!event.is_fault()) times.insert({event.begin, event.end});
  }
  return times;
}

}  // namespace

std::vector<Period> churn_periods(const scenario::Scenario& scenario) {
  std::vector<Period> periods;
  for (const Duration end : changes_and_end(scenario))
    periods.push_back({std::max(end - 10s, scenario.warmup), end});
  return periods;
}

std::vector<Phase> phases_of(const Fates& fates) {
  std::set<Duration> ends = changes_and_end(fates.scenario());
  ends.insert(fates.scenario().warmup);
  std::vector<Phase> phases;
  Duration begin{};
  for (const Duration end : ends) {
    if (end > begin) phases.push_back(phase_of(fates, {begin, end}));
    begin = end;
  }
  return phases;
}

}  // namespace tallyrun::lab
