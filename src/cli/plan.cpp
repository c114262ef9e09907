// tallyrun plan: what a network's links can carry, before anyone pays for them.
#include <fmt/format.h>

#include "base/read.h"
#include "cli/commands.h"
#include "cli/plan_report.h"
#include "cli/put.h"
#include "ledger/roster_file.h"
#include "node/units.h"
#include "scenario/parse.h"
#include "scenario/voters.h"

namespace tallyrun::cli {
namespace {

// For each quantity: "RATE" for all members, or "NAME=RATE" for one. Later ones win.
struct PlanOptions {
  std::string file;
  std::vector<std::string> uplinks, downlinks, demands, regions;
  std::size_t seats = 13;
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
  network.geography = scenario::geography_of(*read);
  const std::vector<std::size_t> voters = scenario::voters_of(*read);
  for (std::size_t site = 0; site < network.sites.size(); ++site) {
    network.names.push_back(fmt::format("site-{}", site));
    network.roster.members.push_back(
        {.id = member_at(site), .voter = std::ranges::binary_search(voters, site)});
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

// A roster tells no distances, so its regions only decide what a committee must survive.
absl::Status place(const std::vector<std::string>& texts, PlannedNetwork& network) {
  if (texts.empty()) return absl::OkStatus();
  if (!network.geography.region_of.empty())
    return absl::InvalidArgumentError("--region is for a roster: a scenario has its own");
  std::vector<std::string> regions(network.sites.size());
  for (const std::string& text : texts) {
    const std::size_t equals = text.find('=');
    const auto member = std::ranges::find(network.names, text.substr(0, equals));
    if (equals == std::string::npos) {
      std::ranges::fill(regions, text);
    } else if (member != network.names.end()) {
      regions[member - network.names.begin()] = text.substr(equals + 1);
    } else {
      return absl::InvalidArgumentError(fmt::format("'{}': there is no such member", text));
    }
  }
  std::map<std::string, std::size_t> ids;
  for (std::size_t site = 0; site < regions.size(); ++site) {
    if (regions[site].empty())
      return absl::InvalidArgumentError(fmt::format("add --region {}=REGION", network.names[site]));
    network.geography.region_of.push_back(ids.try_emplace(regions[site], ids.size()).first->second);
  }
  network.geography.round_trips.assign(ids.size(), std::vector<Duration>(ids.size()));
  return absl::OkStatus();
}

absl::Status run_plan(const PlanOptions& options) {
  absl::StatusOr<PlannedNetwork> network =
      is_scenario(options.file) ? read_scenario(options.file, options.scale) : read_roster(options.file);
  TALLYRUN_TRY(network);
  TALLYRUN_TRY(fill_in("uplink", options.uplinks, &plan::Site::uplink, *network));
  TALLYRUN_TRY(fill_in("downlink", options.downlinks, &plan::Site::downlink, *network));
  TALLYRUN_TRY(fill_in("demand", options.demands, &plan::Site::demand, *network));
  TALLYRUN_TRY(place(options.regions, *network));
  network->seats = options.seats;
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
  command
      .add_option("--region", options.regions, "REGION for all members or NAME=REGION for one; repeatable")
      ->allow_extra_args(false);
  command.add_option("--seats", options.seats, "The most voters of the committee that it proposes")
      ->check(CLI::Range(ledger::kVotersMin, ledger::kVotersMax))
      ->capture_default_str();
  command.add_option("--scale", options.scale, "Multiplies a scenario's rates")->check(CLI::PositiveNumber);
  command.add_option("--absence", options.absence, "How long one member may be away")->capture_default_str();
  command.add_flag("--json", options.json, "Prints JSON");
}

}  // namespace tallyrun::cli
