#include <fmt/core.h>

#include "base/try.h"
#include "cli/commands.h"
#include "ledger/roster_file.h"
#include "net/address.h"
#include "node/identity.h"
#include "node/layout.h"
#include "node/text_file.h"

namespace tallyrun::cli {
namespace {

struct CreateOptions {
  std::string directory;
  std::filesystem::path data;
  node::MemberPlan plan;
};

absl::Status create(const CreateOptions& options) {
  TALLYRUN_TRY(net::parse_address(options.plan.address));
  const std::filesystem::path home = options.directory;
  node::MemberPlan plan = options.plan;
  if (!options.data.empty()) {
    plan.config.origin_log = std::filesystem::absolute(options.data / "origin");
    plan.config.replicas = std::filesystem::absolute(options.data / "replicas");
  }
  const absl::StatusOr<ledger::Member> entry = node::lay_out_member(home, plan);
  TALLYRUN_TRY(entry);
  TALLYRUN_TRY(node::write_text_file(home / "entry.toml", ledger::to_toml(*entry)));
  fmt::print(
      "Send {} to the network's operator; it holds no secret.\nSave the roster that comes back as {}.\n",
      (home / "entry.toml").string(), (home / "roster.toml").string());
  return absl::OkStatus();
}

struct FormatOptions {
  std::string config;
};

absl::Status format(const FormatOptions& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Identity> identity = node::load_identity(*config);
  TALLYRUN_TRY(identity);
  return node::format_stores(*config, identity->roster->network, identity->self);
}

}  // namespace

void add_member(Commands& commands) {
  CLI::App& group = commands.add_group("member", "Prepare one member, without sharing its secrets");
  {
    auto [command, options] =
        commands.add(group, "create", "Make its keys, configuration and public entry", create);
    command.add_option("directory", options.directory, "Where to put them")->required();
    command.add_option("--name", options.plan.name, "Its name in the roster")->required();
    command.add_option("--address", options.plan.address, "HOST:PORT, where its peers reach it")->required();
    command.add_option("--data", options.data, "Where to keep the streams; default: data in its directory");
    command.add_option("--api", options.plan.config.api_listen, "Where its API listens")
        ->capture_default_str();
  }
  {
    auto [command, options] =
        commands.add(group, "format", "Mark its data directories as a newcomer's", format);
    command.add_option("--config", options.config, "Its configuration file")->required();
    command.footer(
        "Only for a member that has never run: its first start then needs a majority, not everyone.\n"
        "NEVER use it after losing a disk. Start on the empty directory, "
        "and the node recovers from its peers.");
  }
}

}  // namespace tallyrun::cli
