#include "scenario/scenario.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace tallyrun::scenario {
namespace {

bool contains(const std::vector<std::size_t>& sites, std::size_t site) {
  return std::ranges::find(sites, site) != sites.end();
}

std::set<Duration> round_trips_in_use(const Scenario& scenario) {
  std::vector<std::size_t> population(scenario.network.round_trips.size());
  for (const Site& site : scenario.sites) ++population[site.region];
  std::set<Duration> used;
  for (std::size_t from = 0; from < population.size(); ++from) {
    for (std::size_t to = 0; to < population.size(); ++to) {
      const bool has_pair = from == to ? population[from] > 1 : population[from] > 0 && population[to] > 0;
      if (has_pair) used.insert(scenario.network.round_trips[from][to]);
    }
  }
  return used;
}

std::size_t scale(std::size_t bytes, double factor) {
  return std::max<std::size_t>(1, std::llround(static_cast<double>(bytes) * factor));
}

}  // namespace

std::string_view name_of(Action action) {
  constexpr std::string_view kNames[] = {"pause",    "kill",     "power_loss", "wipe",
                                         "rollback", "failover", "set_link",   "set_load",
                                         "cut",      "set_path", "slow_disk"};
  return kNames[static_cast<std::size_t>(action)];
}

Duration Scenario::round_trip_min() const { return *round_trips_in_use(*this).begin(); }

Duration Scenario::round_trip_max() const {
  Duration largest = *round_trips_in_use(*this).rbegin();
  if (std::ranges::none_of(events, [](const Event& it) { return it.extra_round_trip.has_value(); }))
    return largest;
  for (const Duration time : turning_points()) {
    for (std::size_t site = 0; site < sites.size(); ++site) {
      const std::vector<Path> paths = paths_from(site, time);
      for (std::size_t to = 0; to < paths.size(); ++to) {
        if (to != site) largest = std::max(largest, 2 * paths[to].delay);
      }
    }
  }
  return largest;
}

Site Scenario::site_at(std::size_t site, Duration time) const {
  Site state = sites[site];
  for (const Event& event : events) {
    if (event.is_fault() || !event.active_at(time) || !contains(event.sites, site)) continue;
    if (event.action == Action::kSetLoad) state.offered = event.offered;
    state.uplink = event.uplink.value_or(state.uplink);
    state.downlink = event.downlink.value_or(state.downlink);
  }
  return state;
}

std::vector<plan::Site> Scenario::plan_at(Duration time) const {
  std::vector<plan::Site> planned;
  planned.reserve(sites.size());
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const Site site = site_at(index, time);
    planned.push_back({site.uplink, site.downlink, site.offered, site.weight});
  }
  return planned;
}

std::vector<Path> Scenario::paths_from(std::size_t site, Duration time) const {
  std::vector<Path> paths;
  for (std::size_t to = 0; to < sites.size(); ++to) {
    paths.push_back({.delay = round_trip(site, to) / 2,
                     .loss = network.loss,
                     .jitter = network.jitter,
                     .mtu = std::min({network.mtu, sites[site].mtu, sites[to].mtu})});
  }
  const auto apply = [&](const Event& event, const std::vector<std::size_t>& destinations) {
    for (const std::size_t to : destinations) {
      Path& path = paths[to];
      path.cut |= event.action == Action::kCut;
      if (event.extra_round_trip) path.delay = (round_trip(site, to) + *event.extra_round_trip) / 2;
      path.loss = event.loss.value_or(path.loss);
      path.jitter = event.jitter.value_or(path.jitter);
      path.rate = event.path_rate.value_or(path.rate);
    }
  };
  for (const Event& event : events) {
    if (!event.active_at(time)) continue;
    if (contains(event.sites, site)) apply(event, event.from);
    if (!event.one_way && contains(event.from, site)) apply(event, event.sites);
  }
  return paths;
}

Duration Scenario::sync_delay_at(std::size_t site, Duration time) const {
  Duration delay{};
  for (const Event& event : events) {
    if (event.action == Action::kSlowDisk && event.active_at(time) && contains(event.sites, site))
      delay = event.sync_delay;
  }
  return delay;
}

std::vector<Duration> Scenario::turning_points() const {
  std::set<Duration> times;
  for (const Event& event : events) times.insert({event.begin, event.end});
  return {times.begin(), times.end()};
}

bool Scenario::fails_over(std::size_t site) const {
  return std::ranges::any_of(events, [&](const Event& event) {
    return event.action == Action::kFailover && contains(event.sites, site);
  });
}

Scenario scale(Scenario scenario, double factor) {
  for (Site& site : scenario.sites) {
    for (Rate* rate :
         {&site.uplink, &site.downlink, &site.offered, &site.declared_uplink, &site.declared_downlink}) {
      *rate = *rate * factor;
    }
    site.batch_bytes = {scale(site.batch_bytes.least, factor), scale(site.batch_bytes.most, factor)};
  }
  for (Event& event : scenario.events) {
    if (event.uplink) event.uplink = *event.uplink * factor;
    if (event.downlink) event.downlink = *event.downlink * factor;
    if (event.path_rate) event.path_rate = *event.path_rate * factor;
    event.offered = event.offered * factor;
  }
  return scenario;
}

}  // namespace tallyrun::scenario
