#include "cli/commands.h"
#include "node/run.h"

namespace tallyrun::cli {
namespace {

struct Options {
  std::string config;
};

absl::Status run(const Options& options) { return node::run(options.config); }

}  // namespace

void add_node(Commands& commands) {
  auto [command, options] = commands.add("node", "Run one member's node", run);
  command.add_option("--config", options.config, "The configuration file")->required();
  command.footer(
      "SIGHUP reads the keys and the roster again. SIGTERM hands relay duty over, and stops; a standby then "
      "waits 30 s for a restart. SIGUSR1 stops without that wait.");
}

}  // namespace tallyrun::cli
