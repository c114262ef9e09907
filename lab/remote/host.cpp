#include "lab/remote/host.h"

#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/try.h"
#include "lab/remote/forwarder.h"
#include "lab/run/proc.h"
#include "lab/run/progress.h"
#include "lab/run/tallyrun_system.h"
#include "lab/run/testbed.h"
#include "lab/wan/privileges.h"

namespace tallyrun::lab {
namespace {

using Nodes = std::map<std::size_t, wan::Process>;  // by site

absl::StatusOr<wan::Placement> placement_of(const scenario::Scenario& scenario, const HostOptions& options) {
  const auto own = std::ranges::find(options.hosts, options.name);
  if (own == options.hosts.end())
    return absl::InvalidArgumentError(fmt::format("'{}' is not among --hosts", options.name));
  if (options.hosts.size() > scenario.sites.size())
    return absl::InvalidArgumentError("there are more hosts than sites");
  wan::Placement placement{.own_host = static_cast<std::size_t>(own - options.hosts.begin()),
                           .host_of_site = deal_sites(scenario, options.hosts.size())};
  for (const std::string& host : options.hosts) {
    const auto address = resolve(fmt::format("{}:{}", host, options.port));
    TALLYRUN_TRY(address);
    placement.hosts.push_back(*address);
  }
  return placement;
}

// Everything is cumulative.
nlohmann::json usage_of(const wan::Emulator& emulator, const Nodes& nodes) {
  const wan::Lateness lateness = emulator.lateness();
  const wan::TrunkCounters bundles = emulator.trunk_counters();
  const UnusedSeconds unused = unused_seconds();
  nlohmann::json usage{{"unix_s", to_seconds(std::chrono::system_clock::now().time_since_epoch())},
                       {"idle_s", unused.idle},
                       {"stolen_s", unused.stolen},
                       {"lab_s", cpu_seconds_of(::getpid())},
                       {"packets", lateness.packets},
                       {"packets_10ms_late", lateness.over_10ms},
                       {"bundles", bundles.received},
                       {"bundles_lost", bundles.lost}};
  for (const auto& [site, node] : nodes) {
    const wan::LinkCounters uplink = emulator.uplink_counters(site);
    usage["sites"].push_back({{"site", site},
                              {"cpu_s", cpu_seconds_of(node.id())},
                              {"rss_peak", rss_peak_of(node.id())},
                              {"uplink_bytes", uplink.bytes},
                              {"uplink_drops", uplink.dropped},
                              {"downlink_drops", emulator.downlink_counters(site).dropped}});
  }
  return usage;
}

absl::Status watch(const wan::Emulator& emulator, Nodes& nodes) {
  for (Instant tick = Instant::clock::now(); sleep_until(tick).ok(); tick += 1s) {
    for (auto& [site, node] : nodes) {
      if (const std::optional<int> code = node.exit_code())
        return absl::InternalError(fmt::format("the node of site {} ended with code {}", site, *code));
    }
    std::cout << usage_of(emulator, nodes) << '\n' << std::flush;
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<std::size_t> deal_sites(const scenario::Scenario& scenario, std::size_t hosts) {
  std::vector<std::size_t> order(scenario.sites.size()), host_of_site(order.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{},
                           [&](std::size_t site) { return scenario.sites[site].uplink; });
  for (std::size_t turn = 0; turn < order.size(); ++turn) host_of_site[order[turn]] = turn % hosts;
  return host_of_site;
}

absl::Status host_sites(const Setup& setup, const HostOptions& options) {
  const auto scenario = scenario_of(setup);
  TALLYRUN_TRY(scenario);
  const auto placement = placement_of(*scenario, options);
  TALLYRUN_TRY(placement);
  TALLYRUN_TRY(wan::gain_network_privileges());
  catch_interrupts();
  wan::Topology topology = topology_of(*scenario);
  topology.placement = *placement;
  const auto emulator = wan::Emulator::start(topology);
  TALLYRUN_TRY(emulator);

  Forwarder forwarder;
  Nodes nodes;
  for (std::size_t index = 0; index < scenario->sites.size(); ++index) {
    if (!placement->is_here(index)) continue;
    const wan::Site& site = (*emulator)->site(index);
    const std::filesystem::path folder = options.network / member_plan(*scenario, index).name;
    const auto config = node::load_config(folder / "node.toml");
    TALLYRUN_TRY(config);
    const auto inside = resolve(config->api_listen);
    TALLYRUN_TRY(inside);
    sockaddr_in outside = *inside;
    if (options.open_apis) outside.sin_addr = placement->hosts[placement->own_host].sin_addr;
    TALLYRUN_TRY(forwarder.add(outside, site, *inside));
    auto node = site.spawn({.arguments = {options.program, "node", "--config", folder / "node.toml"},
                            .output = folder / "node.log"});
    TALLYRUN_TRY(node);
    nodes.emplace(index, *std::move(node));
  }
  return watch(**emulator, nodes);
}

}  // namespace tallyrun::lab
