#include "cli/local_network.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/put.h"
#include "ledger/roster_changes.h"
#include "node/units.h"

namespace tallyrun::cli {

CLI::Option* add_retention(CLI::App& command, const std::string& name, Duration& retention) {
  const auto read = [name, &retention](const std::string& text) {
    const std::optional<Duration> span = node::parse_duration(text);
    if (!span) throw CLI::ValidationError{name, R"(must be a time with its unit, such as "24 h")"};
    retention = std::chrono::round<std::chrono::milliseconds>(*span);
  };
  return command.add_option_function<std::string>(
      name, read, R"(How long every member keeps a batch at least, such as "24 h")");
}

void add_flags(CLI::App& command, LocalNetworkOptions& options) {
  command.add_option("--nodes", options.nodes, "How many members")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command
      .add_option("--port", options.port,
                  "The first port, of three for each member; 0 takes any that are free")
      ->check(CLI::Range(0, 62000))
      ->capture_default_str();
  add_retention(command, "--retention", options.retention)
      ->default_str(node::format_duration(options.retention));
  // Gives ledgers one order of all streams. Off, since each voter then writes up to ten more blocks a second.
  // For ledgers whose results depend on the order: journal/one-order.md.
  command.add_flag("--ordered", options.ordered, "Put all streams into one order");
  command.add_flag("--json", options.json, "Describe the members as one line of JSON");
}

absl::StatusOr<node::Layout> lay_out(const LocalNetworkOptions& options) {
  const auto plans =
      node::plan_on_loopback(options.nodes, options.port == 0 ? std::nullopt : std::optional{options.port});
  TALLYRUN_TRY(plans);
  const auto warning = ledger::warning_of_retention(ledger::kDefaultRetention, options.retention);
  if (warning && !options.json) put(stderr, "{}.\n", *warning);
  return node::lay_out_network(options.directory, *plans, options.retention, ledger::kFeatureLevel,
                               options.ordered);
}

void print(const node::Layout& layout, const std::vector<int>& process_ids, bool json) {
  nlohmann::json members;
  if (!json) put("{:<9}{:<17}{:<25}{}\n", "member", "API", "status page", "directory");
  for (const node::LaidOutMember& member : layout.members) {
    const std::filesystem::path home = member.config_file.parent_path();
    const std::string page = fmt::format("http://{}/", member.config.http_listen);
    if (!json)
      put("{:<9}{:<17}{:<25}{}\n", home.filename().string(), member.config.api_listen, page, home.string());
    members.push_back({{"name", home.filename()},
                       {"api", member.config.api_listen},
                       {"http", member.config.http_listen},
                       {"config", member.config_file},
                       {"producer_key", member.producer_key}});
    if (!process_ids.empty()) members.back()["pid"] = process_ids[members.size() - 1];
  }
  if (json) put("{}\n", nlohmann::json{{"roster", layout.roster}, {"members", members}}.dump());
  std::fflush(stdout);
}

}  // namespace tallyrun::cli
