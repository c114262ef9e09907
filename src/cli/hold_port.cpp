#include "api/serving/listener.h"
#include "base/try.h"
#include "cli/commands.h"
#include "cli/put.h"
#include "node/config.h"
#include "node/signals.h"

namespace tallyrun::cli {
namespace {

struct Options {
  std::string config;
};

absl::Status run(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  if (!config->tls_certificate.empty() || config->api_listen.starts_with("unix:")) {
    put("There is nothing to hold: with TLS or a Unix socket, nobody can pose as the node.\n");
    return absl::OkStatus();
  }
  const node::Signals signals{SIGTERM, SIGINT};
  const absl::StatusOr<std::vector<api::Socket>> held = api::hold_port(config->api_listen);
  if (!held.ok())
    return absl::UnavailableError(
        fmt::format("cannot hold {}: {}", config->api_listen, std::string{held.status().message()}));
  put("Holding {}.\n", config->api_listen);
  std::fflush(stdout);
  signals.wait();
  return absl::OkStatus();
}

}  // namespace

void add_hold_port(Commands& commands) {
  auto [command, options] =
      commands.add("hold-port", "Keep other users off the API's port while the node is down", run);
  command.add_option("--config", options.config, "The node's configuration file")->required();
  command.footer("Run it as the node's user, and leave it running. The package's service does that.");
}

}  // namespace tallyrun::cli
