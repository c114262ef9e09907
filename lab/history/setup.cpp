#include "lab/history/setup.h"

#include "scenario/parse.h"

namespace tallyrun::lab {
namespace {

void retime(scenario::Scenario& scenario, Duration warmup, Duration measure) {
  const Duration shift = warmup - scenario.warmup;
  const Duration end = warmup + measure;
  for (scenario::Event& event : scenario.events) {
    event.begin += shift;
    event.end = event.end == scenario.load_end() ? end : std::min(event.end + shift, end);
  }
  std::erase_if(scenario.events, [&](const scenario::Event& event) { return event.begin > end; });
  scenario.warmup = warmup;
  scenario.measure = measure;
}

}  // namespace

absl::StatusOr<scenario::Scenario> scenario_of(const Setup& setup) {
  auto parsed = scenario::parse(setup.scenario_text);
  if (!parsed.ok()) return parsed;
  scenario::Scenario scenario = scenario::scale(*std::move(parsed), setup.scale);
  scenario.seed = setup.seed.value_or(scenario.seed);
  scenario.network.coalesced_max = setup.coalesced_max.value_or(scenario.network.coalesced_max);
  for (scenario::Site& site : scenario.sites) site.offered = site.offered * setup.load_factor;
  for (scenario::Event& event : scenario.events) event.offered = event.offered * setup.load_factor;
  retime(scenario, setup.warmup_s ? from_seconds(*setup.warmup_s) : scenario.warmup,
         setup.measure_s ? from_seconds(*setup.measure_s) : scenario.measure);
  if (scenario.load_end() > 5h)
    return absl::InvalidArgumentError("a history holds at most five hours of load");
  return scenario;
}

}  // namespace tallyrun::lab
