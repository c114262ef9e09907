#include "lab/remote/drive.h"

#include <fmt/format.h>

#include "base/read.h"
#include "base/try.h"
#include "lab/remote/host.h"
#include "lab/remote/time_service.h"
#include "lab/run/observers.h"
#include "lab/run/progress.h"
#include "lab/run/tallyrun_system.h"
#include "lab/wan/site.h"

namespace tallyrun::lab {
namespace {

absl::StatusOr<std::vector<Endpoint>> adopt_nodes(const scenario::Scenario& scenario,
                                                  const DriveOptions& options, TallyrunSystem& system) {
  if (!options.apis.empty() && options.apis.size() != options.sites.size()) {
    return absl::InvalidArgumentError("give one API address for each site, or none");
  }
  std::vector<Endpoint> endpoints;
  for (const std::size_t site : options.sites) {
    if (site >= scenario.sites.size())
      return absl::InvalidArgumentError(fmt::format("there is no site {}", site));
    const std::filesystem::path folder = options.network / member_plan(scenario, site).name;
    const auto config = node::load_config(folder / "node.toml");
    if (!config.ok()) return config.status();
    const auto address = resolve(options.apis.empty() ? config->api_listen : options.apis[endpoints.size()]);
    if (!address.ok()) return address.status();
    if (auto status = system.adopt(scenario, site, node::producer_key_file(folder)); !status.ok())
      return status;
    endpoints.push_back({site, *address});
  }
  return endpoints;
}

absl::StatusOr<ClockOffset> offset_of(const DriveOptions& options) {
  if (options.clock.empty()) return own_offset(from_seconds(options.clock_error_ms / 1e3));
  const auto teller = resolve(options.clock);
  return teller.ok() ? measure_offset(*teller) : teller.status();
}

// Nobody here knows what the other sites have saved, so only silence says that the streams have ended.
absl::Status play(const scenario::Scenario& scenario, System& system, std::span<const Endpoint> endpoints,
                  Clock clock, const DriveOptions& options, History& history) {
  Observers observers{scenario, system, endpoints, {}};
  Clients clients{scenario, system, endpoints, history};
  Progress progress{scenario, endpoints.size()};
  clients.owe(options.saves_afterwards, moment_of(scenario.load_end()));
  clients.start(clock);
  const Duration patience = from_seconds(options.patience_s);
  for (Instant tick = clock.zero + 500ms; progress.quiet_for() < patience; tick += 1s) {
    if (absl::Status status = sleep_until(tick); !status.ok()) return status;
    observers.poll(clock, history);
    progress.note(clock.now(), clients.totals());
  }
  clients.stop();
  history.notes = nlohmann::json{{"nodes_claim", observers.claims()}}.dump();
  return absl::OkStatus();
}

}  // namespace

absl::Status lay_out(const Setup& setup, const std::vector<std::string>& hosts, int port,
                     const std::filesystem::path& directory) {
  const auto scenario = scenario_of(setup);
  if (!scenario.ok()) return scenario.status();
  std::vector<node::MemberPlan> plans;
  std::map<std::string, int> sites_on;
  for (std::size_t site = 0; site < scenario->sites.size(); ++site) {
    const std::string& host = hosts[site % hosts.size()];
    const int own_port = port + 2 * sites_on[host]++;
    node::MemberPlan& plan = plans.emplace_back(member_plan(*scenario, site));
    plan.address = fmt::format("{}:{}", host, own_port);
    plan.config.api_listen = fmt::format("127.0.0.1:{}", own_port + 1);
  }
  return node::lay_out_network(directory, plans, scenario->retention).status();
}

absl::Status lay_out_emulated(const Setup& setup, const std::vector<std::string>& hosts, int port,
                              const std::filesystem::path& directory) {
  const auto scenario = scenario_of(setup);
  TALLYRUN_TRY(scenario);
  std::vector<node::MemberPlan> plans;
  std::vector<std::vector<std::size_t>> sites_on(hosts.size());
  for (const std::size_t host : deal_sites(*scenario, hosts.size())) {
    const std::size_t site = plans.size();
    node::MemberPlan& plan = plans.emplace_back(member_plan(*scenario, site));
    plan.address = fmt::format("{}:{}", wan::address_of(site), port);
    plan.config.api_listen = fmt::format("127.0.0.1:{}", port + 1 + site);
    sites_on[host].push_back(site);
  }
  TALLYRUN_TRY(node::lay_out_network(directory, plans, scenario->retention));
  for (std::size_t host = 0; host < hosts.size(); ++host)
    fmt::print("{} {}\n", hosts[host], fmt::join(sites_on[host], ","));
  return absl::OkStatus();
}

absl::StatusOr<History> drive(Setup setup, const DriveOptions& options) {
  const auto scenario = scenario_of(setup);
  if (!scenario.ok()) return scenario.status();
  TallyrunSystem system{TallyrunSystem::Options{}};
  const auto endpoints = adopt_nodes(*scenario, options, system);
  if (!endpoints.ok()) return endpoints.status();
  const auto before = offset_of(options);
  if (!before.ok()) return before.status();
  const Clock clock{Instant{from_seconds(options.start) - before->offset}};
  if (const Duration wait = clock.zero - Instant::clock::now(); wait < 0s || wait > 1h) {
    return absl::InvalidArgumentError(
        fmt::format("--start is {:.1f} s from now; it must be within the next hour", to_seconds(wait)));
  }

  setup.storage = "wherever each machine's configuration put them";
  History history{.setup = std::move(setup),
                  .roster = read_file(options.network / "roster.toml").value_or(""),
                  .start_unix_s = options.start};
  history.sites.resize(scenario->sites.size(), {.recorded = false});
  for (const std::size_t site : options.sites) history.sites[site].recorded = true;
  catch_interrupts();
  const absl::Status status = play(*scenario, system, *endpoints, clock, options, history);
  if (!status.ok()) return status;

  const Instant end = Instant::clock::now();
  const auto after = offset_of(options);
  const Duration error = error_bound(*before, after.ok() ? std::optional{*after} : std::nullopt, end);
  // Another machine may be as wrong the other way.
  history.clock_error = std::chrono::ceil<Moment>(2 * error);
  return history;
}

}  // namespace tallyrun::lab
