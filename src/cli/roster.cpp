#include <fmt/core.h>

#include "base/try.h"
#include "cli/commands.h"
#include "cli/local_network.h"
#include "cli/target.h"
#include "ledger/hex.h"
#include "ledger/roster_file.h"
#include "node/roster_edits.h"
#include "node/text_file.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

using ledger::Roster;

struct Options {
  std::string roster = "roster.toml";
  std::string operator_key = "operator.key";
  std::vector<std::string> entries;
  std::string member;
  std::string producer;
  std::optional<std::string> address;
  std::optional<double> weight;
  std::optional<std::string> key;
  Duration retention{};
  bool trim = false;
  Target target;
};

absl::Status sign_and_write(Roster roster, const Options& options) {
  const absl::StatusOr<ledger::SigningKey> key = ledger::read_key_file(options.operator_key);
  TALLYRUN_TRY(key);
  if (roster.version > 0 && roster.operator_key != key->public_key()) {
    return absl::PermissionDeniedError(
        fmt::format("{} is not the operator key of {}", options.operator_key, options.roster));
  }
  ++roster.version;
  roster.sign(*key);
  TALLYRUN_TRY(ledger::check(roster));
  TALLYRUN_TRY(node::write_text_file(options.roster, ledger::to_toml(roster)));
  fmt::print("{} is now version {}, with {} members.\n", options.roster, roster.version,
             roster.members.size());
  return absl::OkStatus();
}

// Insists on the old signature, so that nobody's tampering is signed along with the change.
template <absl::Status (*kChange)(Roster&, const Options&)>
absl::Status edit(const Options& options) {
  absl::StatusOr<Roster> roster = ledger::read_roster_file(options.roster);
  TALLYRUN_TRY(roster);
  TALLYRUN_TRY(kChange(*roster, options));
  return sign_and_write(*std::move(roster), options);
}

absl::Status add(Roster& roster, const Options& options) {
  for (const std::string& file : options.entries) {
    const absl::StatusOr<std::string> text = node::read_text_file(file);
    TALLYRUN_TRY(text);
    const absl::StatusOr<ledger::Member> entry = ledger::parse_member_toml(*text, file);
    TALLYRUN_TRY(entry);
    TALLYRUN_TRY(node::add_member(roster, *entry));
  }
  return absl::OkStatus();
}

std::optional<ledger::PublicKey> key_in(const Options& options) {
  return ledger::from_hex<ledger::PublicKey>(options.key.value_or(""));
}

absl::Status remove(Roster& roster, const Options& options) {
  return node::remove_member(roster, options.member);
}

// The member's stream, as a node has it. Under an older roster it might still grow unnoticed.
absl::StatusOr<v1::MemberStatus> ask_about_stream(const Roster& roster, const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return options.target.explain(status.status());
  if (status->roster_version() != roster.version || !status->ready()) {
    return absl::FailedPreconditionError(
        fmt::format("the node must be ready, and have roster {}; apply that first", roster.version));
  }
  for (const v1::MemberStatus& other : status->members()) {
    if (other.id() == status->member() ? !other.catching_up() : other.live()) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} is silent or catching up, so the node may not have the whole stream", other.name()));
  }
  const absl::StatusOr<const v1::MemberStatus*> member = find_member(*status, options.member);
  TALLYRUN_TRY(member);
  return **member;
}

absl::Status close(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::MemberStatus> stream = ask_about_stream(roster, options);
  TALLYRUN_TRY(stream);
  const absl::StatusOr<ledger::Tip> tip =
      stream->has_tip() ? rpc::from_message(stream->tip()) : ledger::Tip{};
  TALLYRUN_TRY(tip);
  TALLYRUN_TRY(node::close_stream(roster, member_at(stream->id()), {*tip, options.trim}));
  fmt::print("The stream of {} ends after {} batches.\n", stream->name(), tip->next_sequence - 1);
  return absl::OkStatus();
}

absl::Status retire_keys(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::MemberStatus> stream = ask_about_stream(roster, options);
  TALLYRUN_TRY(stream);
  return node::retire_keys(roster, stream->name(), stream->tip().height());
}

absl::Status set(Roster& roster, const Options& options) {
  return node::change_member(roster, options.member, {options.address, options.weight, key_in(options)});
}

absl::Status set_retention(Roster& roster, const Options& options) {
  roster.retention = options.retention;
  return absl::OkStatus();
}

absl::Status add_producer(Roster& roster, const Options& options) {
  return node::add_producer(roster, options.member, options.producer, *key_in(options));
}

absl::Status revoke_producer(Roster& roster, const Options& options) {
  return node::revoke_producer(roster, options.member, options.producer);
}

absl::Status create(const Options& options) {
  if (std::error_code ignored; std::filesystem::exists(options.roster, ignored)) {
    return absl::AlreadyExistsError(fmt::format("{} exists already; use `roster add`", options.roster));
  }
  Roster roster{.network = ledger::new_network_id(), .version = 0};
  TALLYRUN_TRY(add(roster, options));
  return sign_and_write(std::move(roster), options);
}

absl::Status sign(const Options& options) {
  absl::StatusOr<Roster> roster = ledger::read_roster_file(options.roster, ledger::SignatureCheck::kIgnore);
  TALLYRUN_TRY(roster);
  return sign_and_write(*std::move(roster), options);
}

absl::Status apply(const Options& options) {
  const absl::StatusOr<std::string> text = node::read_text_file(options.roster);
  TALLYRUN_TRY(text);
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<std::uint64_t> version = node->apply_roster(*text);
  if (!version.ok()) return options.target.explain(version.status());
  fmt::print("The node has roster {}, and passes it on.\n", *version);
  return absl::OkStatus();
}

std::string check_public_key(const std::string& text) {
  return ledger::from_hex<ledger::PublicKey>(text) ? ""
                                                   : "must be the 64 digits that `tallyrun keygen` printed";
}

}  // namespace

void add_roster(Commands& commands) {
  CLI::App& group = commands.add_group("roster", "Assemble and change the roster, as the network's operator");
  group.footer("Each change raises the version and signs; `apply` then puts it in force.");
  const auto offer = [&](const std::string& name, const std::string& summary,
                         absl::Status (*run)(const Options&)) {
    const auto added = commands.add(group, name, summary, run);
    added.command.add_option("--roster", added.options.roster, "The roster file")->capture_default_str();
    added.command.add_option("--operator-key", added.options.operator_key, "The operator's key file")
        ->capture_default_str();
    return added;
  };
  const auto offer_for_member = [&](auto... description) {
    const auto added = offer(description...);
    added.command.add_option("member", added.options.member, "The member's name")->required();
    return added;
  };

  for (const auto& [command, options] : {offer("create", "Found a network from its members' entries", create),
                                         offer("add", "Add members", edit<add>)}) {
    command.add_option("entries", options.entries, "Files that `member create` made")->required();
  }
  offer_for_member("remove", "Remove a member for good", edit<remove>);
  {
    auto [command, options] =
        offer_for_member("close", "End a removed member's stream where a node's copy ends", edit<close>);
    command.add_flag("--trim", options.trim,
                     "Let every node delete it, once its named consumers have read it");
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer_for_member(
        "retire-keys", "Let a member's older keys sign nothing beyond a node's copy", edit<retire_keys>);
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer_for_member("set", "Change a member's address, weight or key", edit<set>);
    command.add_option("--address", options.address, "HOST:PORT");
    command.add_option("--weight", options.weight, "Its share of a busy network");
    command.add_option("--key", options.key, "Its next public key")->check(check_public_key);
  }
  {
    auto [command, options] =
        offer_for_member("add-producer", "Let another key submit at a member", edit<add_producer>);
    command.add_option("producer", options.producer, "A name for the producer")->required();
    command.add_option("--key", options.key, "Its public key")->required()->check(check_public_key);
  }
  {
    auto [command, options] =
        offer_for_member("revoke-producer", "Stop a key from submitting", edit<revoke_producer>);
    command.add_option("producer", options.producer, "The producer's name")->required();
  }
  {
    auto [command, options] =
        offer("set-retention", "Change how long every member keeps a batch", edit<set_retention>);
    add_retention(command, "retention", options.retention)->required();
  }
  offer("sign", "Sign a roster that was edited by hand", sign);

  auto [command, options] =
      commands.add(group, "apply", "Give the roster to one node, from where it spreads", apply);
  command.add_option("--roster", options.roster, "The roster file")->capture_default_str();
  options.target.add_flags(command);
}

}  // namespace tallyrun::cli
