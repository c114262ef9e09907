#include "lab/scoring/phases.h"

#include <set>
#include <utility>

namespace tallyrun::scoring {
namespace {

constexpr Duration kChurnPeriod = 10s;

Phase phase_of(const Run& run, Period period) {
  Phase phase{period, run.scenario.plan_at(period.begin)};
  for (std::size_t origin = 0; origin < run.sites(); ++origin) {
    double bytes = 0;
    for (const Batch& batch : run.due_in(origin, period)) bytes += batch.bytes;
    phase.sites[origin].demand = Rate::of(bytes, period.length());
  }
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

std::vector<Phase> phases_of(const Run& run, Period period) {
  std::set<Duration> ends = changes_and_end(run.scenario);
  ends.insert({run.scenario.warmup, period.end});
  std::vector<Phase> phases;
  for (const Duration end : ends) {
    if (end <= period.begin || end > period.end) continue;
    phases.push_back(phase_of(run, {std::exchange(period.begin, end), end}));
  }
  return phases;
}

std::vector<Rate> fair_rates_in(const Run& run, Period period) {
  std::vector<Rate> means(run.sites());
  for (const Phase& phase : phases_of(run, period)) {
    const std::vector<Rate> rates = plan::fair_rates(phase.sites);
    for (std::size_t site = 0; site < means.size(); ++site)
      means[site] += rates[site] * ratio(phase.length(), period.length());
  }
  return means;
}

std::vector<Rate> goodputs_in(const Run& run, Period period) {
  std::vector<Rate> rates(run.sites());
  for (const Batch& batch : run.batches) {
    if (period.contains(batch.delivered)) rates[batch.origin] += Rate::of(batch.bytes, period.length());
  }
  return rates;
}

std::vector<Period> churn_periods(const scenario::Scenario& scenario) {
  std::vector<Period> periods;
  for (const Duration end : changes_and_end(scenario))
    periods.push_back({std::max(end - kChurnPeriod, scenario.warmup), end});
  return periods;
}

}  // namespace tallyrun::scoring
