#include "plan/advice.h"

#include <algorithm>

namespace tallyrun::plan {
namespace {

template <typename Predicate>
std::vector<std::size_t> sites_where(std::span<const Site> sites, Predicate predicate) {
  std::vector<std::size_t> found;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    if (predicate(site)) found.push_back(site);
  }
  return found;
}

Rate optimum_after_doubling(std::span<const Site> sites, const LinkSet& links) {
  std::vector<Site> upgraded{sites.begin(), sites.end()};
  for (const std::size_t site : links.sites) {
    Rate& link = links.direction == Direction::kUp ? upgraded[site].uplink : upgraded[site].downlink;
    link = link * 2;
  }
  return optimum(upgraded);
}

std::vector<Upgrade> find_upgrades(std::span<const Site> sites, const Advice& advice) {
  const LinkSet full_uplinks{Direction::kUp, advice.all_uplinks_full
                                                 ? sites_where(sites, [](auto) { return true; })
                                                 : advice.uplinks_full_of_own_stream};
  std::vector<LinkSet> options;
  for (const LinkSet& full : {full_uplinks, LinkSet{Direction::kDown, advice.downlinks_full}}) {
    for (const std::size_t site : full.sites) options.push_back({full.direction, {site}});
    if (full.sites.size() > 1) options.push_back(full);
  }
  std::vector<Upgrade> upgrades;
  for (const LinkSet& links : options) {
    const Rate better = optimum_after_doubling(sites, links);
    if (!reaches(advice.optimum, better)) upgrades.push_back({links, better - advice.optimum});
  }
  std::ranges::stable_sort(upgrades, std::greater{}, &Upgrade::gain);
  return upgrades;
}

Needs find_needs(std::span<const Site> sites, Rate demand) {
  return {
      .uplinks = demand * static_cast<double>(sites.size() - 1),
      .downlink_max = demand - std::ranges::min(sites, {}, &Site::demand).demand,
      .short_uplinks =
          sites_where(sites, [&](auto site) { return !reaches(sites[site].uplink, sites[site].demand); }),
      .short_downlinks = sites_where(
          sites, [&](auto site) { return !reaches(sites[site].downlink + sites[site].demand, demand); }),
  };
}

}  // namespace

Advice advise(std::span<const Site> sites) {
  Advice advice{.optimum = optimum(sites), .fair_rates = fair_rates(sites)};
  for (const Site& site : sites) {
    advice.demand += site.demand;
    advice.uplinks += site.uplink;
  }
  const std::vector<Rate>& rates = advice.fair_rates;
  advice.all_uplinks_full = reaches(advice.optimum * static_cast<double>(sites.size() - 1), advice.uplinks);
  advice.uplinks_full_of_own_stream =
      sites_where(sites, [&](auto site) { return reaches(rates[site], sites[site].uplink); });
  advice.downlinks_full = sites_where(
      sites, [&](auto site) { return reaches(advice.optimum, sites[site].downlink + rates[site]); });
  advice.upgrades = find_upgrades(sites, advice);
  if (!reaches(advice.optimum, advice.demand)) advice.needs = find_needs(sites, advice.demand);
  return advice;
}

}  // namespace tallyrun::plan
