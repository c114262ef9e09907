#include "api/serving/listener.h"
#include "base/try.h"
#include "cli/commands.h"
#include "cli/put.h"
#include "net/address.h"
#include "node/config.h"
#include "node/signals.h"

namespace tallyrun::cli {
namespace {

struct Options {
  std::string config;
};

// A client that calls "localhost" tries both of its addresses, wherever the node listens.
void add_if_local(std::vector<std::string>& addresses, const std::string& listen) {
  const absl::StatusOr<net::Address> address = net::parse_address(listen);
  if (!address.ok() || listen.starts_with("unix:") || !net::is_local(listen)) return;
  if (address->host != "localhost" && address->host != "127.0.0.1" && address->host != "::1")
    return addresses.push_back(listen);
  for (const char* host : {"127.0.0.1", "[::1]"})
    addresses.push_back(fmt::format("{}:{}", host, address->port));
}

absl::Status run(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  std::vector<std::string> wanted;
  if (config->tls_certificate.empty()) add_if_local(wanted, config->api_listen);
  add_if_local(wanted, config->http_listen);
  if (wanted.empty()) {
    put("There is nothing to hold: the node has no port on loopback without TLS.\n");
    return absl::OkStatus();
  }
  const node::Signals signals{SIGTERM, SIGINT};
  std::vector<std::vector<api::Socket>> held;
  // One that is taken, or that this machine lacks, must not leave the others open.
  for (bool is_first_try = true; !wanted.empty(); is_first_try = false) {
    std::erase_if(wanted, [&](const std::string& address) {
      absl::StatusOr<std::vector<api::Socket>> sockets = api::hold_port(address);
      if (!sockets.ok()) {
        if (is_first_try)
          put(stderr, "tallyrun: cannot hold {} yet: {}\n", address, std::string{sockets.status().message()});
        return false;
      }
      held.push_back(*std::move(sockets));
      put("Holding {}.\n", address);
      return true;
    });
    std::fflush(stdout);
    if (signals.wait(1s)) return absl::OkStatus();
  }
  signals.wait();
  return absl::OkStatus();
}

}  // namespace

void add_hold_port(Commands& commands) {
  auto [command, options] =
      commands.add("hold-port", "Keep other users off the node's local ports while the node is down", run);
  command.add_option("--config", options.config, "The node's configuration file")->required();
  command.footer("Run it as the node's user, and leave it running. The package's service does that.");
}

}  // namespace tallyrun::cli
