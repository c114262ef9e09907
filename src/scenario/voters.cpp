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
  const Rate least = uplinks[kVotersOfMany - 1];
  std::vector<std::size_t> voters;
  std::ranges::copy_if(sites, std::back_inserter(voters),
                       [&](std::size_t site) { return scenario.sites[site].uplink > least; });
  std::erase_if(sites, [&](std::size_t site) { return scenario.sites[site].uplink != least; });
  const std::size_t seats = kVotersOfMany - voters.size();
  for (std::size_t seat = 0; seat < seats; ++seat) voters.push_back(sites[seat * sites.size() / seats]);
  std::ranges::sort(voters);
  return voters;
}

}  // namespace tallyrun::scenario
