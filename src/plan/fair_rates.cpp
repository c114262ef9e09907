#include "plan/fair_rates.h"

#include <algorithm>

namespace tallyrun::plan {
namespace {

// The part of an equal, weighted split that guarded_rates reserves for each origin. It costs the total at
// most half as much.
constexpr double kGuardedPart = 0.1;

// What one origin's rate may be, and how fast it rises between the two.
struct Bounds {
  Rate least;
  Rate most;
  double weight;

  Rate at(Rate level) const { return std::min(most, std::max(least, level * weight)); }
};

Rate most_of(const Site& site) { return std::min(site.uplink, site.demand); }
// A weight of zero gets what nobody else wants.
constexpr double kWeightMin = 1e-9;
double weight_of(const Site& site) { return std::max(site.weight, kWeightMin); }

// Raises one level for all origins until their rates add up to `total`.
std::vector<Rate> fill(std::span<const Bounds> origins, Rate total) {
  std::vector<Rate> levels;
  levels.reserve(2 * origins.size() + 1);
  levels.emplace_back();
  for (const Bounds& origin : origins) {
    if (origin.least > Rate{}) levels.push_back(origin.least / origin.weight);
    levels.push_back(origin.most / origin.weight);
  }
  std::ranges::sort(levels);
  // Summed afresh each time: a running sum would lose the small rates beside an unlimited one.
  const auto sum_at = [&](Rate level) {
    Rate sum;
    for (const Bounds& origin : origins) sum += origin.at(level);
    return sum;
  };
  const auto above = std::ranges::partition_point(levels, [&](Rate level) { return sum_at(level) < total; });

  Rate level = above == levels.end() ? levels.back() : *above;
  if (above != levels.begin() && above != levels.end()) {
    const Rate below = *(above - 1);
    level = below + (*above - below) * ((total - sum_at(below)) / (sum_at(*above) - sum_at(below)));
  }
  std::vector<Rate> rates;
  rates.reserve(origins.size());
  for (const Bounds& origin : origins) rates.push_back(origin.at(level));
  return rates;
}

// The optimum if nobody's downlink counted, and if each did alone.
Rate loose_optimum(std::span<const Site> sites) {
  Rate offered, uplinks;
  for (const Site& site : sites) {
    offered += most_of(site);
    uplinks += site.uplink;
  }
  if (sites.size() < 2) return offered;
  const auto copies = std::max<std::ptrdiff_t>(1, std::ranges::count(sites, false, &Site::fetches) - 1);
  Rate total = std::min(offered, uplinks / static_cast<double>(copies));
  for (const Site& site : sites) total = std::min(total, site.downlink + most_of(site));
  return total;
}

// A total above a site's downlink needs the excess to be that site's own bytes. Returns the largest total
// up to `most` that still has room for every excess, and for everyone's minimum.
Rate fit_downlinks(std::span<const Site> sites, std::span<const Rate> minimums, Rate most) {
  Rate reserved;
  std::vector<Rate> thresholds;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    reserved += minimums[index];
    const Rate threshold = sites[index].downlink + minimums[index];
    if (threshold < most) thresholds.push_back(threshold);
  }
  std::ranges::sort(thresholds);
  Rate sum;
  for (std::size_t count = 1; count <= thresholds.size(); ++count) {
    sum += thresholds[count - 1];
    if (count > 1) most = std::min(most, (sum - reserved) / static_cast<double>(count - 1));
  }
  return std::max(most, Rate{});
}

std::vector<Rate> rates_above(std::span<const Site> sites, std::span<const Rate> minimums) {
  const Rate total = fit_downlinks(sites, minimums, loose_optimum(sites));
  std::vector<Bounds> origins;
  origins.reserve(sites.size());
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const Site& site = sites[index];
    origins.push_back({std::max(minimums[index], total - site.downlink), most_of(site), weight_of(site)});
  }
  return fill(origins, total);
}

// Any rates are sustainable whose total fits the narrowest downlink.
Rate safe_total(std::span<const Site> sites) {
  Rate total = loose_optimum(sites);
  for (const Site& site : sites) total = std::min(total, site.downlink);
  return total;
}

}  // namespace

Rate optimum(std::span<const Site> sites) {
  return fit_downlinks(sites, std::vector<Rate>(sites.size()), loose_optimum(sites));
}

std::vector<Rate> fair_rates(std::span<const Site> sites) {
  return rates_above(sites, std::vector<Rate>(sites.size()));
}

std::vector<Rate> guarded_rates(std::span<const Site> sites) {
  std::vector<Site> healed{sites.begin(), sites.end()};
  std::vector<Bounds> origins;
  origins.reserve(sites.size());
  for (Site& site : healed) {
    site.downlink = std::max(site.downlink, site.downlink_healed);
    origins.push_back({Rate{}, most_of(site), weight_of(site)});
  }
  // The minimums do not shrink with a downlink that is hampered, as long as they fit it.
  std::vector<Rate> minimums = fill(origins, std::min(safe_total(healed), safe_total(sites) / kGuardedPart));
  for (Rate& minimum : minimums) minimum = minimum * kGuardedPart;
  return rates_above(sites, minimums);
}

}  // namespace tallyrun::plan
