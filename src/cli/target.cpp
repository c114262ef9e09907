#include "cli/target.h"

#include <fmt/core.h>

#include <thread>

#include "absl/strings/match.h"
#include "base/try.h"
#include "cli/put.h"
#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::cli {
namespace {

constexpr const char* kHangsUp =
    "the node at {} hangs up; if it has TLS, this client needs a valid certificate from its authority";
// By words in gRPC's last error. The first that fits is given.
constexpr std::pair<const char*, const char*> kAdvice[] = {
    {"is not in peer certificate",
     "the node's certificate does not name the host of {}; call it by a name that it has"},
    {"Ssl handshake failed",
     "something answers at {}, but either without TLS, or with a certificate that has expired or is not from "
     "this client's authority"},
    {"Socket closed", kHangsUp},
    {"Connection reset", kHangsUp},
    {"", "no node answers at {}; start it, or name another with --node or --config"}};

}  // namespace

void Target::add_flags(CLI::App& command) {
  add_flags_for_one_node(command);
  add_flag_for_other_nodes(command);
  heeds_other_nodes = true;
}

void Target::add_flag_for_other_nodes(CLI::App& command) {
  command
      .add_option("--other-node", endpoint.other_addresses, "The member's other node, to follow a failover")
      ->allow_extra_args(false);
}

void Target::add_flags_for_one_node(CLI::App& command) {
  CLI::Option* address =
      command.add_option("--node", endpoint.address, "The node's API")->capture_default_str();
  command.add_option("--config", config, "Or a configuration file: the node's, or a client's")
      ->excludes(address);
  command.add_option("--tls-ca", endpoint.tls_ca, "The authority that signed the node's certificate");
  command.add_option("--tls-certificate", endpoint.tls_certificate, "This client's certificate");
  command.add_option("--tls-key", endpoint.tls_key, "This client's key");
}

absl::StatusOr<client::Node> Target::connect(Duration timeout) const {
  client::Endpoint chosen = endpoint;
  if (!config.empty()) {
    const absl::StatusOr<node::Config> loaded = node::load_client_config(config);
    TALLYRUN_TRY(loaded);
    chosen.address = loaded->client_node.empty() ? loaded->api_listen : loaded->client_node;
    if (heeds_other_nodes && chosen.other_addresses.empty())
      chosen.other_addresses = loaded->client_other_nodes;
    if (chosen.tls_ca.empty()) chosen.tls_ca = loaded->client_tls_ca;
    if (chosen.tls_certificate.empty()) chosen.tls_certificate = loaded->client_tls_certificate;
    if (chosen.tls_key.empty()) chosen.tls_key = loaded->client_tls_key;
  }
  return client::Node::at(chosen, timeout);
}

absl::Status Target::explain(const absl::Status& status) const {
  if (!absl::StartsWith(status.message(), "failed to connect")) return status;
  const std::string where = config.empty() ? endpoint.address : "the API address in " + config.string();
  for (const auto& [symptom, advice] : kAdvice) {
    if (absl::StrContains(status.message(), symptom))
      return absl::UnavailableError(fmt::format(fmt::runtime(advice), where));
  }
  return status;
}

absl::StatusOr<v1::NodeStatus> Target::await_status(const client::Node& node, Instant deadline) const {
  for (bool told = false;; told = true) {
    absl::StatusOr<v1::NodeStatus> status = node.status();
    if (!absl::IsUnavailable(status.status()) && !absl::IsDeadlineExceeded(status.status())) return status;
    absl::Status why = explain(status.status());
    if (Instant::clock::now() >= deadline) return why;
    if (!told) put(stderr, "tallyrun: waiting: {}\n", std::string{why.message()});
    std::this_thread::sleep_for(100ms);
  }
}

bool is_number_of(std::string_view text, std::string_view name, MemberId id) {
  return text == std::to_string(index_of(id)) || text == ledger::numbered(name, id);
}

absl::StatusOr<const v1::MemberStatus*> find_member(const v1::NodeStatus& status, const std::string& name) {
  for (const bool by_number : {false, true}) {
    const auto matches = [&](const auto& member) {
      return by_number ? is_number_of(name, member.name(), member_at(member.id())) : name == member.name();
    };
    for (const auto* members : {&status.members(), &status.former_members()}) {
      const auto found = std::find_if(members->rbegin(), members->rend(), matches);
      if (found != members->rend()) return &*found;
    }
  }
  return absl::NotFoundError("the roster has no member " + name);
}

absl::StatusOr<std::vector<MemberId>> find_members(const v1::NodeStatus& status,
                                                   const std::vector<std::string>& names) {
  std::vector<MemberId> ids;
  for (const std::string& name : names) {
    const absl::StatusOr<const v1::MemberStatus*> member = find_member(status, name);
    TALLYRUN_TRY(member);
    ids.push_back(member_at((*member)->id()));
  }
  return ids;
}

}  // namespace tallyrun::cli
