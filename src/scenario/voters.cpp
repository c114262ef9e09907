#include "scenario/voters.h"

#include <algorithm>
#include <numeric>

namespace tallyrun::scenario {

std::vector<std::size_t> voters_of(const Scenario& scenario) {
  constexpr std::size_t kAllVoteUpTo = 100, kVotersOfMany = 16;
  std::vector<std::size_t> sites(scenario.sites.size());
  std::iota(sites.begin(), sites.end(), 0);
  if (sites.size() <= kAllVoteUpTo) return sites;

  std::vector<Rate> uplinks;
  std::ranges::transform(scenario.sites, std::back_inserter(uplinks), &Site::uplink);
  std::ranges::sort(uplinks, std::greater{});
  std::erase_if(sites,
                [&](std::size_t site) { return scenario.sites[site].uplink < uplinks[kVotersOfMany - 1]; });
  std::vector<std::size_t> voters(kVotersOfMany);
  for (std::size_t seat = 0; seat < voters.size(); ++seat)
    voters[seat] = sites[seat * sites.size() / voters.size()];
  return voters;
}

}  // namespace tallyrun::scenario
