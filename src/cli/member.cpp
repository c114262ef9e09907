#include <fmt/format.h>

#include <csignal>

#include "base/try.h"
#include "cli/enrolling.h"
#include "cli/governing.h"
#include "cli/put.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_file.h"
#include "net/address.h"
#include "net/interfaces.h"
#include "net/probe.h"
#include "net/sources.h"
#include "node/identity.h"
#include "node/in_parallel.h"
#include "node/layout.h"
#include "node/roster_edits.h"
#include "node/text_file.h"
#include "store/file_system.h"

namespace tallyrun::cli {
namespace {

struct CreateOptions {
  std::string directory;
  std::filesystem::path data;
  std::vector<std::string> addresses, producers, clients, api_names;
  bool tls = false;
  node::MemberPlan plan;
};

absl::StatusOr<std::vector<ledger::Producer>> producers_of(const CreateOptions& options,
                                                           const std::vector<ClientRequest>& clients) {
  std::vector<ledger::Producer> producers;
  const auto add = [&](const std::string& name, const ledger::PublicKey& key) {
    producers.push_back({static_cast<ledger::ProducerId>(producers.size()), name, key});
  };
  for (const std::string& text : options.producers) {
    const absl::StatusOr<NamedKey> producer = parse_named_key(text);
    TALLYRUN_TRY(producer);
    add(producer->name, producer->key);
  }
  for (const ClientRequest& client : clients) {
    if (client.producer) add(client.name, *client.producer);
  }
  return producers;
}

absl::Status create(const CreateOptions& options) {
  node::Names hosts{options.api_names.begin(), options.api_names.end()};
  for (const std::string& text : options.addresses) {
    const absl::StatusOr<net::Address> address = net::parse_address(text);
    TALLYRUN_TRY(address);
    hosts.insert(address->host);
  }
  if (const std::string& api = options.plan.config.api_listen; !api.starts_with("unix:"))
    TALLYRUN_TRY(net::parse_address(api));
  const std::filesystem::path home = options.directory;
  node::MemberPlan plan = options.plan;
  plan.address = options.addresses.front();
  plan.other_addresses.assign(options.addresses.begin() + 1, options.addresses.end());
  if (!options.data.empty()) {
    plan.config.origin_log = std::filesystem::absolute(options.data / "origin");
    plan.config.replicas = std::filesystem::absolute(options.data / "replicas");
  }
  const absl::StatusOr<std::vector<ClientRequest>> clients = read_requests(options.clients);
  TALLYRUN_TRY(clients);
  const absl::StatusOr<std::vector<ledger::Producer>> producers = producers_of(options, *clients);
  TALLYRUN_TRY(producers);
  const bool has_tls = options.tls || !clients->empty() || !options.api_names.empty();
  if (has_tls) configure_tls(plan.config, *clients);
  absl::StatusOr<ledger::Member> entry = node::lay_out_member(home, plan);
  TALLYRUN_TRY(entry);
  entry->producers = *producers;
  if (has_tls) TALLYRUN_TRY(create_certificates(home / "node.toml", plan.name, hosts, *clients));
  TALLYRUN_TRY(node::write_text_file(home / "entry.toml", ledger::to_toml(*entry)));
  put("Send {} to the network's governors; it holds no secret.\nGive the roster that comes back to `tallyrun "
      "member format --roster`.\n",
      (home / "entry.toml").string());
  if (entry->producers.empty())
    put("It has no producer yet. Run `tallyrun keygen` on the ledger's machine, and `tallyrun roster "
        "add-producer`.\n");
  return absl::OkStatus();
}

struct Options {
  std::filesystem::path config;
  std::filesystem::path roster;  // for `format`
  std::filesystem::path proposal = node::RosterFiles{}.proposal;
};

absl::Status format(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  if (!options.roster.empty()) {
    const absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(options.roster);
    TALLYRUN_TRY(roster);
    TALLYRUN_TRY(node::update_roster_file(config->roster, *roster));
  }
  const absl::StatusOr<node::Identity> identity = node::load_identity(*config);
  TALLYRUN_TRY(identity);
  return node::format_stores(*config, identity->roster->network, identity->self);
}

absl::Status write_next_key(const node::Config& config, const ledger::SigningKey& key) {
  const std::filesystem::path file = node::next_key_file(config);
  TALLYRUN_TRY(ledger::write_key_file(file, key));
  return node::give_to_owner_of(config.key, file);
}

// A next key that is there already is used again: a proposal that names it may be on its way.
absl::Status rotate_key(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Identity> identity = node::load_identity(*config);
  TALLYRUN_TRY(identity);
  const ledger::SigningKey& present = identity->keys.front();
  if (node::key_in_force(identity->keys, *identity->roster, identity->self) != &present) {
    return absl::FailedPreconditionError(
        config->key.string() +
        " is not the key in force; if a rotation is under way, run `member finish-rotation`");
  }
  const bool has_next = identity->keys.size() > 1;
  const ledger::SigningKey next = has_next ? identity->keys.back() : ledger::SigningKey::generate();
  if (!has_next) TALLYRUN_TRY(write_next_key(*config, next));

  // Never a draft that somebody else began: the member would sign all that is in it.
  ledger::Roster draft = ledger::child_of(identity->roster);
  TALLYRUN_TRY(node::change_member(draft, draft.name_of(identity->self), {.key = next.public_key()}));
  draft.sign(present);
  const absl::StatusOr<ledger::Roster> other = node::read_proposal(options.proposal);
  if (other.ok() && other->parent == draft.parent && other->digest() != draft.digest())
    return absl::AlreadyExistsError(options.proposal.string() +
                                    " holds another proposal; name a new file with --proposal");
  return propose(options.proposal, std::move(draft));
}

// A peer that lacks the roster accepts only the old key. Were all like that, nobody could be given the roster
// without it. One peer's word would not do: it may lie, or lose its disk.
absl::Status check_next_key_is_accepted(const node::Config& config, const node::Identity& identity) {
  std::signal(SIGPIPE, SIG_IGN);
  const auto& members = identity.roster->members;
  const net::Prober prober{
      identity.roster, identity.keys.back(),
      net::find_sources(config.listen, *identity.roster->find_present_or_former(identity.self))};
  std::vector<std::string> lacking(members.size());
  node::in_parallel(members.size(), [&](std::size_t i) {
    if (members[i].id == identity.self) return;
    const std::size_t mtu = config.mtu.value_or(net::interface_mtu());
    const auto accepted = [](const net::ProbeResult& result) { return result.handshake.ok(); };
    if (std::ranges::none_of(net::probe(prober, members[i].id, mtu), accepted)) lacking[i] = members[i].name;
  });
  std::erase(lacking, "");
  if (2 * lacking.size() < members.size()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("a majority must accept the next key before the old one is destroyed, but these are out of "
                  "reach or lack roster {}: {}; keep the node running, and try again",
                  identity.roster->version, fmt::join(lacking, ", ")));
}

// A link stays, since the key's backup goes by where it leads. That may be on another volume.
absl::Status move_key(const std::filesystem::path& from, const std::filesystem::path& to) {
  store::FileSystem& files = store::posix_file_system();
  if (std::error_code error;
      std::filesystem::is_symlink(to, error) && !std::filesystem::is_symlink(from, error)) {
    const std::filesystem::path target = std::filesystem::canonical(to, error);
    if (error) return absl::ErrnoToStatus(error.value(), "cannot follow " + to.string());
    TALLYRUN_TRY(ledger::read_key_file(target));  // root must overwrite nothing else
    const absl::StatusOr<std::string> text = node::read_text_file(from);
    TALLYRUN_TRY(text);
    TALLYRUN_TRY(node::write_text_file(target, *text));
    TALLYRUN_TRY(files.remove(from));
  } else {
    TALLYRUN_TRY(files.rename(from, to));
  }
  return files.sync_directory(std::filesystem::absolute(from).parent_path());
}

absl::Status finish_rotation(const Options& options) {
  const absl::StatusOr<node::Config> config = node::load_config(options.config);
  TALLYRUN_TRY(config);
  const absl::StatusOr<node::Identity> identity = node::load_identity(*config);
  TALLYRUN_TRY(identity);
  const std::filesystem::path next_file = node::next_key_file(*config);
  if (identity->keys.size() < 2) return absl::FailedPreconditionError("there is no " + next_file.string());
  // After an interrupted move, both files have it.
  const ledger::SigningKey* const in_force =
      node::key_in_force(identity->keys, *identity->roster, identity->self);
  if (in_force == nullptr || in_force->public_key() != identity->keys.back().public_key()) {
    return absl::FailedPreconditionError(
        fmt::format("roster {} does not name the next key; the proposal must be applied first",
                    identity->roster->version));
  }
  TALLYRUN_TRY(check_next_key_is_accepted(*config, *identity));
  // The roster first: after a lost disk, the file is all by which the node knows its own key.
  TALLYRUN_TRY(node::update_roster_file(config->roster, *identity->roster));
  TALLYRUN_TRY(move_key(next_file, config->key));
  put("{} is now the new key; back it up. Then propose `tallyrun roster retire-keys {}`.\n",
      config->key.string(), identity->roster->name_of(identity->self));
  return absl::OkStatus();
}

}  // namespace

void add_member(Commands& commands) {
  CLI::App& group =
      commands.add_group("member", "Prepare one member or rotate its key, without sharing its secrets");
  {
    auto [command, options] =
        commands.add(group, "create", "Make its key, configuration and public entry", create);
    command.add_option("directory", options.directory, "Where to put them")->required();
    command.add_option("--name", options.plan.name, "Its name in the roster")->required();
    command
        .add_option("--address", options.addresses,
                    "HOST:PORT, where its peers reach it; up to four times, the best first")
        ->required()
        ->allow_extra_args(false);
    command
        .add_option("--producer", options.producers,
                    "NAME=KEY: a public key that `tallyrun keygen` made on the ledger's machine")
        ->allow_extra_args(false);
    command
        .add_option("--client", options.clients,
                    "A request that `tallyrun client create` made: certify it, and list its producer")
        ->allow_extra_args(false);
    // Lets clients on other hosts in; see node/config.h.
    command.add_flag("--tls", options.tls, "Make certificates for its API, also without any --client");
    command
        .add_option("--api-name", options.api_names,
                    "A host by which clients call it, besides those of --address and --api")
        ->allow_extra_args(false);
    command.add_option("--data", options.data, "Where to keep the streams; default: data in its directory");
    command.add_option("--api", options.plan.config.api_listen, "Where its API listens")
        ->capture_default_str();
  }
  {
    auto [command, options] =
        commands.add(group, "format", "Mark its data directories as a newcomer's", format);
    command.add_option("--config", options.config, "Its configuration file")->required();
    command.add_option("--roster", options.roster,
                       "The signed roster, to be saved where the configuration says");
    command.footer(
        "Only for a member that has never run: its first start then needs over half of the others.\n"
        "NEVER use it after losing a disk. Start on the empty directory, "
        "and the node recovers from its peers.");
  }
  {
    auto [command, options] =
        commands.add(group, "rotate-key", "Make its next key, and propose it", rotate_key);
    command.add_option("--config", options.config, "Its configuration file")->required();
    command.add_option("--proposal", options.proposal, "The proposal file")->capture_default_str();
  }
  {
    auto [command, options] = commands.add(
        group, "finish-rotation", "Destroy its old key, once a majority accepts the next", finish_rotation);
    command.add_option("--config", options.config, "Its configuration file")->required();
  }
  add_enrolling(commands, group);
}

}  // namespace tallyrun::cli
