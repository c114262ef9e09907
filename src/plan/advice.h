// What limits a network, what an upgrade would gain, and what its demands would need.
#pragma once

#include <optional>

#include "plan/fair_rates.h"

namespace tallyrun::plan {

enum class Direction { kUp, kDown };

// The same link of some sites.
struct LinkSet {
  Direction direction{};
  std::vector<std::size_t> sites;
};

struct Upgrade {
  LinkSet links;
  Rate gain;  // of the optimum, if their rates are doubled
};

// The three conditions of fair_rates.h, turned around: the links that would carry every demand.
struct Needs {
  Rate uplinks;       // all together
  Rate downlink_max;  // that of the site with the smallest demand
  std::vector<std::size_t> short_uplinks, short_downlinks;
};

struct Advice {
  Rate demand, optimum, uplinks;
  std::vector<Rate> fair_rates;

  // What the fair rates fill.
  bool all_uplinks_full = false;
  std::vector<std::size_t> uplinks_full_of_own_stream, downlinks_full;

  // Those that gain anything, best first: single links, and all that are full in one direction.
  std::vector<Upgrade> upgrades;
  // Nothing if the links carry every demand.
  std::optional<Needs> needs;
};

// For two sites or more.
Advice advise(std::span<const Site> sites);

// Allows for rounding.
inline bool reaches(Rate rate, Rate limit) { return rate >= limit * (1 - 1e-9); }

}  // namespace tallyrun::plan
