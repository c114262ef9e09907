// tallyrun plan: what a network's links can carry, before anyone pays for them.
#include <fmt/format.h>

#include "base/read.h"
#include "cli/commands.h"
#include "cli/plan_report.h"
#include "cli/put.h"
#include "ledger/roster_file.h"
#include "node/units.h"
#include "scenario/parse.h"

namespace tallyrun::cli {
namespace {

// For each quantity: "RATE" for all members, or "NAME=RATE" for one. Later ones win.
struct PlanOptions {
  std::string file;
  std::vector<std::string> uplinks, downlinks, demands;
  double scale = 1;
  std::string absence = "72 h";
  bool json = false;
};

constexpr Rate kUnknown{-1};

bool is_scenario(const std::string& file) {
  return read_file(file).value_or("").find("rtt_ms") != std::string::npos;
}

absl::StatusOr<PlannedNetwork> read_scenario(const std::string& file, double scale) {
  const absl::StatusOr<scenario::Scenario> read = scenario::read(file);
  TALLYRUN_TRY(read);
  // Before any event.
  PlannedNetwork network{.sites = scenario::scale(*read, scale).plan_at(-1ns)};
  network.roster.retention = read->retention;
  for (std::size_t site = 0; site < network.sites.size(); ++site) {
    network.names.push_back(fmt::format("site-{}", site));
    network.roster.members.push_back({member_at(site)});
  }
  return network;
}

absl::StatusOr<PlannedNetwork> read_roster(const std::string& file) {
  const absl::StatusOr<ledger::Roster> roster =
      ledger::read_roster_file(file, ledger::SignatureCheck::kIgnore);
  TALLYRUN_TRY(roster);
  if (roster->members.size() < 2)
    return absl::InvalidArgumentError(file + ": a plan needs at least two members");
  if (roster->members.size() > scenario::kSitesMax)
    return absl::InvalidArgumentError(
        fmt::format("{}: a plan is for up to {} members", file, scenario::kSitesMax));
  PlannedNetwork network{.roster = *roster};
  for (const ledger::Member& member : roster->members) {
    network.names.push_back(member.name);
    network.sites.push_back({kUnknown, kUnknown, kUnknown, member.weight});
  }
  return network;
}

absl::Status assign(const std::string& text, Rate plan::Site::*quantity, PlannedNetwork& network) {
  const std::size_t equals = text.find('=');
  const bool for_all = equals == std::string::npos;
  const std::optional<Rate> rate = node::parse_rate(for_all ? text : text.substr(equals + 1));
  if (!rate)
    return absl::InvalidArgumentError(
        fmt::format("'{}': write a rate such as '10 Gbit/s' or '20 MB/s'", text));
  bool found = false;
  for (std::size_t site = 0; site < network.sites.size(); ++site) {
    if (!for_all && network.names[site] != text.substr(0, equals)) continue;
    network.sites[site].*quantity = *rate;
    found = true;
  }
  return found ? absl::OkStatus()
               : absl::InvalidArgumentError(fmt::format("'{}': there is no such member", text));
}

absl::Status fill_in(std::string_view option, const std::vector<std::string>& texts,
                     Rate plan::Site::*quantity, PlannedNetwork& network) {
  for (const std::string& text : texts) {
    TALLYRUN_TRY(assign(text, quantity, network));
  }
  const auto unknown = std::ranges::find(network.sites, kUnknown, quantity);
  if (unknown == network.sites.end()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("a roster does not tell a member's {0}; add --{0} RATE for all, or --{0} {1}=RATE for one",
                  option, network.names[unknown - network.sites.begin()]));
}

absl::Status run_plan(const PlanOptions& options) {
  absl::StatusOr<PlannedNetwork> network =
      is_scenario(options.file) ? read_scenario(options.file, options.scale) : read_roster(options.file);
  TALLYRUN_TRY(network);
  TALLYRUN_TRY(fill_in("uplink", options.uplinks, &plan::Site::uplink, *network));
  TALLYRUN_TRY(fill_in("downlink", options.downlinks, &plan::Site::downlink, *network));
  TALLYRUN_TRY(fill_in("demand", options.demands, &plan::Site::demand, *network));
  const std::optional<Duration> absence = node::parse_duration(options.absence);
  if (!absence)
    return absl::InvalidArgumentError(R"(--absence must be a time with its unit, such as "72 h")");
  network->absence = *absence;
  put("{}", options.json ? plan_as_json(*network) : plan_as_text(*network));
  return absl::OkStatus();
}

}  // namespace

void add_plan(Commands& commands) {
  auto [command, options] = commands.add(
      "plan", "Tells what the links can carry, which to upgrade, and how large the disks must be", run_plan);
  command.add_option("file", options.file, "A roster or a scenario")->required()->check(CLI::ExistingFile);
  command.add_option("--uplink", options.uplinks, "RATE for all members or NAME=RATE for one; repeatable")
      ->allow_extra_args(false);
  command.add_option("--downlink", options.downlinks, "Likewise")->allow_extra_args(false);
  command.add_option("--demand", options.demands, "Likewise: what a member wants to send")
      ->allow_extra_args(false);
  command.add_option("--scale", options.scale, "Multiplies a scenario's rates")->check(CLI::PositiveNumber);
  command.add_option("--absence", options.absence, "How long one member may be away")->capture_default_str();
  command.add_flag("--json", options.json, "Prints JSON");
}

}  // namespace tallyrun::cli
