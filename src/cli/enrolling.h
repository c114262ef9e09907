// How a client gets its certificate: it makes a request on its own machine, and its member signs that.
#pragma once

#include "cli/commands.h"
#include "ledger/keys.h"
#include "node/authority.h"

namespace tallyrun::cli {

struct ClientRequest : node::CertificateRequest {
  std::optional<ledger::PublicKey> producer;
};

absl::StatusOr<std::vector<ClientRequest>> read_requests(const std::vector<std::string>& files);

// Each client may read, and submit if it has a producer.
void configure_tls(node::Config& config, const std::vector<ClientRequest>& clients);
// For a configuration that has been through `configure_tls`.
absl::Status create_certificates(const std::filesystem::path& config_file, const std::string& member,
                                 node::Names hosts, const std::vector<ClientRequest>& clients);

void add_enrolling(Commands& commands, CLI::App& member_group);

}  // namespace tallyrun::cli
