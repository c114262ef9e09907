#include "scenario/voters.h"

#include <algorithm>
#include <numeric>

#include "ledger/roster.h"

namespace tallyrun::scenario {

plan::Geography geography_of(const Scenario& scenario) {
  plan::Geography geography{.round_trips = scenario.network.round_trips};
  std::ranges::transform(scenario.sites, std::back_inserter(geography.region_of), &Site::region);
  return geography;
}

std::vector<std::size_t> voters_of(const Scenario& scenario) {
  if (!scenario.committee.empty()) return scenario.committee;
  std::vector<std::size_t> voters(std::min(scenario.sites.size(), ledger::kVotersMax));
  std::iota(voters.begin(), voters.end(), 0);
  return voters;
}

}  // namespace tallyrun::scenario
