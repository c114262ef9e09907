#include "cli/enrolling.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "base/read.h"
#include "base/try.h"
#include "cli/keys.h"
#include "cli/put.h"
#include "ledger/hex.h"
#include "net/address.h"
#include "node/identity.h"
#include "node/text_file.h"

namespace tallyrun::cli {
namespace {

using Path = std::filesystem::path;

struct Options {
  Path directory, config;
  std::string name, node, key;
  std::vector<std::string> requests, api_names;
  bool reader = false;
  int days = node::kCertificateDays;
};

// It becomes a file's name, on the machine of somebody else than who chose it.
absl::Status check_client_name(const std::string& name) {
  if (name == node::kOperatorName)
    return absl::InvalidArgumentError("no client may be called operator, which has every role at its node");
  const auto is_plain = [](char it) {
    return absl::ascii_isalnum(it) || it == '-' || it == '_' || it == '.';
  };
  if (name.size() <= 64 && absl::ascii_isalnum(name[0]) && std::ranges::all_of(name, is_plain))
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      "a client's name has up to 64 letters and digits, and after the first also - _ and .");
}

std::string describe_roles(const node::Config& config, const std::string& name) {
  std::vector<std::string_view> roles;
  if (config.submitters.contains(name)) roles.emplace_back("submit");
  if (config.readers.contains(name)) roles.emplace_back("read");
  if (config.operators.contains(name)) roles.emplace_back("operate");
  if (!roles.empty()) return fmt::format("It may {}", fmt::join(roles, " and "));
  return "Add that name to api.submitters, api.readers or api.operators, and reload the node";
}

absl::Status hand_out(const node::Authority& authority, const node::Config& config,
                      const std::vector<ClientRequest>& clients, int days) {
  for (const ClientRequest& client : clients) {
    const Path file = config.tls_client_ca.parent_path() / "clients" / (client.name + ".crt");
    TALLYRUN_TRY(node::write_text_file(file, authority.certify(client, days)));
    put("Send {} to {}, to lie beside its client.toml. {}.\n", file.string(), client.name,
        describe_roles(config, client.name));
    if (client.producer) put("  Its producer's key is {}.\n", ledger::to_hex(*client.producer));
  }
  return absl::OkStatus();
}

// Its public half in PEM, or nothing for a reader.
absl::StatusOr<std::string> set_up_producer(const Options& options, node::Config& config) {
  if (options.reader) return "";
  const bool is_new = options.key.empty();
  config.client_key = is_new ? "producer.key" : options.key;
  if (!is_new && !client::is_on_token(options.key))
    config.client_key = std::filesystem::absolute(options.key);
  const absl::StatusOr<client::Signer> key =
      is_new ? client::Signer::generate(options.directory / config.client_key)
             : client::Signer::open(options.key, ask_at_terminal);
  TALLYRUN_TRY(key);
  return ledger::to_pem(key->public_key());
}

absl::Status create_client(const Options& options) {
  TALLYRUN_TRY(check_client_name(options.name));
  TALLYRUN_TRY(net::parse_address(options.node));
  const Path config_file = options.directory / "client.toml",
             request_file = options.directory / (options.name + ".csr");
  std::error_code ignored;  // the writes report it
  if (std::filesystem::exists(config_file, ignored))
    return absl::AlreadyExistsError(options.directory.string() +
                                    " holds a client already; choose another directory");
  std::filesystem::create_directories(options.directory, ignored);

  node::Config config{.client_node = options.node,
                      .client_tls_ca = options.name + ".crt",
                      .client_tls_certificate = options.name + ".crt",
                      .client_tls_key = "tls.key"};
  const absl::StatusOr<std::string> producer = set_up_producer(options, config);
  TALLYRUN_TRY(producer);
  const absl::StatusOr<std::string> request =
      node::make_request(options.name, options.directory / config.client_tls_key);
  TALLYRUN_TRY(request);
  TALLYRUN_TRY(node::write_text_file(request_file, *request + *producer));
  TALLYRUN_TRY(ledger::write_secret_file(config_file, to_toml(config)));  // a URI in it may hold a PIN
  put("Send {} to the node's operator; it holds no secret.\nPut the {}.crt that comes back beside {}.\n",
      request_file.string(), options.name, config_file.string());
  if (const auto key = ledger::public_key_in_pem(*producer))
    put("Its producer's key is {}.\n", ledger::to_hex(*key));
  return absl::OkStatus();
}

absl::Status certify(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Authority> authority = node::Authority::open(*config);
  TALLYRUN_TRY(authority);
  const absl::StatusOr<std::vector<ClientRequest>> clients = read_requests(options.requests);
  return clients.ok() ? hand_out(*authority, *config, *clients, options.days) : clients.status();
}

bool is_every_address(const net::Address& address) {
  return address.literal() && address.literal()->address().is_unspecified();
}

node::Names with_local_hosts(node::Names hosts, const node::Config& config) {
  hosts.insert({"localhost", "127.0.0.1", "::1"});
  if (const auto api = net::parse_address(config.api_listen); api.ok() && !is_every_address(*api))
    hosts.insert(api->host);
  return hosts;
}

// The roster may have gained a second site. A member that has yet to join has no roster.
node::Names hosts_to_certify(const Options& options, const node::Config& config) {
  node::Names hosts{options.api_names.begin(), options.api_names.end()};
  if (const absl::StatusOr<node::Identity> identity = node::load_identity(config); identity.ok())
    hosts.merge(node::hosts_of(*identity->roster->find_present_or_former(identity->self)));
  return with_local_hosts(std::move(hosts), config);
}

// Makes the missing files again as `member create` did, from what the roster says of the member.
absl::Status restore(const Options& options, const node::Config& config, const std::vector<Path>& missing) {
  const absl::StatusOr<node::Identity> identity = node::load_identity(config);
  TALLYRUN_TRY(identity);
  const ledger::Member& member = *identity->roster->find_present_or_former(identity->self);
  const bool is_lost = node::Authority::is_lost(config);
  const auto authority =
      is_lost ? node::Authority::create(config, member.name) : node::Authority::open(config);
  TALLYRUN_TRY(authority);
  TALLYRUN_TRY(authority->certify_own(config, hosts_to_certify(options, config), options.days));
  for (const Path& file : missing) {
    TALLYRUN_TRY(node::give_to_owner_of(config.key, file));
    put("Made {} anew.\n", file.string());
  }
  if (is_lost) put("If the authority's key is new, each client needs `tallyrun member certify` again.\n");
  return absl::OkStatus();
}

absl::Status renew(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Authority> authority = node::Authority::open(*config);
  if (!node::Authority::is_lost(*config)) TALLYRUN_TRY(authority);
  const std::vector<Path> missing = node::Authority::missing_files(*config);
  TALLYRUN_TRY(missing.empty()
                   ? authority->certify_own(*config, hosts_to_certify(options, *config), options.days)
                   : restore(options, *config, missing));
  put("Renewed for {} days. Reload the node.\n", options.days);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<ClientRequest>> read_requests(const std::vector<std::string>& files) {
  std::vector<ClientRequest> clients;
  for (const std::string& file : files) {
    const absl::StatusOr<std::string> text = read_file(file, 64 << 10);
    TALLYRUN_TRY(text);
    std::optional<node::CertificateRequest> request = node::parse_request(*text);
    const std::optional<ledger::PublicKey> producer = ledger::public_key_in_pem(*text);
    if (!request || (!producer && text->find("PUBLIC KEY") != std::string::npos))
      return absl::InvalidArgumentError(
          file + " is not an intact request in PEM, as `tallyrun client create` writes it");
    TALLYRUN_TRY(check_client_name(request->name));
    if (std::ranges::count(clients, request->name, &ClientRequest::name) > 0)
      return absl::InvalidArgumentError("two requests have the name " + request->name);
    clients.push_back({*std::move(request), producer});
  }
  return clients;
}

void configure_tls(node::Config& config, const std::vector<ClientRequest>& clients) {
  node::Authority::configure(config);
  for (const ClientRequest& client : clients) {
    config.readers.insert(client.name);
    if (client.producer) config.submitters.insert(client.name);
  }
  if (const auto api = net::parse_address(config.api_listen); api.ok() && is_every_address(*api))
    config.client_node = fmt::format("127.0.0.1:{}", api->port);
}

absl::Status create_certificates(const Path& config_file, const std::string& member, node::Names hosts,
                                 const std::vector<ClientRequest>& clients) {
  const absl::StatusOr<node::Config> config = node::load_config(config_file);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Authority> authority = node::Authority::create(*config, member);
  TALLYRUN_TRY(authority);
  TALLYRUN_TRY(
      authority->certify_own(*config, with_local_hosts(std::move(hosts), *config), node::kCertificateDays));
  return hand_out(*authority, *config, clients, node::kCertificateDays);
}

void add_enrolling(Commands& commands, CLI::App& member_group) {
  const auto certifying =
      commands.add(member_group, "certify", "Give clients their TLS certificates, or renew them", certify);
  certifying.command.add_option("requests", certifying.options.requests, "Files that `client create` made")
      ->required();
  const auto renewing =
      commands.add(member_group, "renew",
                   "Renew the TLS certificates of its node and its operator, or make lost ones again", renew);
  renewing.command
      .add_option(
          "--api-name", renewing.options.api_names,
          "A name by which clients call the node, besides those that its certificate and the roster have")
      ->allow_extra_args(false);
  for (const auto& [command, options] : {certifying, renewing}) {
    command.add_option("--config", options.config, "Its configuration file")->required();
    command.add_option("--days", options.days, "How long they last")
        ->check(CLI::Range(1, 3650))
        ->capture_default_str();
  }

  CLI::App& group = commands.add_group("client", "Prepare a ledger's machine to call its node over TLS");
  auto [command, options] = commands.add(
      group, "create", "Make its keys, its configuration and a request for its certificate", create_client);
  command.add_option("directory", options.directory, "Where to put them")->required();
  command.add_option("--name", options.name, "Its name at the node, and its producer's in the roster")
      ->required();
  command.add_option("--node", options.node, "HOST:PORT of the node's API")->required();
  CLI::Option* key = command.add_option("--key", options.key,
                                        "The producer's key, as a file or a PKCS#11 URI; default: a new one");
  command.add_flag("--reader", options.reader, "It only reads, and has no producer")->excludes(key);
}

}  // namespace tallyrun::cli
