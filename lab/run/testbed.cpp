#include "lab/run/testbed.h"

#include <fmt/format.h>

#include "base/try.h"

namespace tallyrun::lab {
namespace {

using scenario::Action;

// Searching costs about a core for each 500 MB/s, so in a faster network only the first sites are watched.
constexpr Rate kWatchedRateMax = Rate::megabytes(100);

// How far back the site's disk must be able to go. Nothing if no event harms it.
std::optional<Duration> disk_history(const scenario::Scenario& scenario, std::size_t site) {
  std::optional<Duration> history;
  for (const scenario::Event& event : scenario.events) {
    const bool harms = event.action == Action::kPowerLoss || event.action == Action::kWipe ||
                       event.action == Action::kRollback || event.action == Action::kFailover ||
                       event.action == Action::kSlowDisk;
    if (!harms || std::count(event.sites.begin(), event.sites.end(), site) == 0) continue;
    history = std::max(history.value_or(0s), event.action == Action::kRollback ? event.age + 5s : 0s);
  }
  return history;
}

absl::Status journal_disks(const scenario::Scenario& scenario, bool ignore_syncs, std::deque<Host>& hosts) {
  const std::vector<Rate> rates = plan::fair_rates(scenario.plan_at({}));
  Rate watched_rate;
  for (std::size_t site = 0; site < hosts.size(); ++site) {
    std::vector<std::filesystem::path> folders = hosts[site].installation().data;
    if (folders.empty()) continue;
    const std::optional<Duration> history = disk_history(scenario, site);
    if (!history && watched_rate + rates[site] > kWatchedRateMax) continue;
    watched_rate += rates[site];
    if (!history) folders.resize(1);
    absl::Status status = hosts[site].journal_disk({folders, history.value_or(0s), ignore_syncs});
    if (!status.ok()) return status;
  }
  return absl::OkStatus();
}

}  // namespace

wan::Topology topology_of(const scenario::Scenario& scenario) {
  wan::Topology topology{
      .one_way_delay = [&scenario](std::size_t from,
                                   std::size_t to) { return scenario.round_trip(from, to) / 2; },
      .mtu = static_cast<int>(scenario.network.mtu),
      .buffer = scenario.network.buffer,
      .loss = scenario.network.loss,
      .loss_burst = scenario.network.loss_burst,
      .jitter = scenario.network.jitter,
      .jitter_in_order = scenario.network.jitter_in_order,
      .coalesced_max = scenario.network.coalesced_max,
      .seed = scenario.seed};
  for (const scenario::Site& site : scenario.sites)
    topology.sites.push_back({site.uplink, site.downlink, site.mtu});
  return topology;
}

absl::Status build_testbed(const scenario::Scenario& scenario, System& system, const Workspace& workspace,
                           const TestbedOptions& options, Testbed& testbed) {
  Grounds grounds{workspace.disk(), workspace.memory()};
  for (std::size_t site = 0; site < scenario.sites.size(); ++site)
    grounds.hosts.push_back(wan::address_of(site));
  const auto installations = system.install(scenario, grounds);
  if (!installations.ok()) return installations.status();

  wan::Topology topology = topology_of(scenario);
  TALLYRUN_TRY(options.interference.add_outsiders(topology));
  auto emulator = wan::Emulator::start(topology);
  if (!emulator.ok()) return emulator.status();
  testbed.emulator = *std::move(emulator);

  for (const Installation& installation : *installations) {
    const std::size_t index = testbed.hosts.size();
    const wan::Site& site = testbed.emulator->site(index);
    if (installation.tcp_window > 0) TALLYRUN_TRY(site.allow_tcp_window(installation.tcp_window));
    const auto address = resolve(installation.client_address);
    if (!address.ok()) return address.status();
    const auto open_socket = [&site] {
      wan::Descriptor socket;
      site.run_inside([&] { socket = open_tcp_socket(); });
      return socket;
    };
    testbed.endpoints.push_back({index, *address, open_socket});
    testbed.hosts.emplace_back(site, installation, options.logs / fmt::format("site{}.log", index));
  }
  return journal_disks(scenario, options.ignore_syncs, testbed.hosts);
}

}  // namespace tallyrun::lab
