// The commands that write or extend a proposal.
#include <fmt/format.h>

#include "base/try.h"
#include "cli/governing.h"
#include "cli/keys.h"
#include "cli/local_network.h"
#include "cli/naming.h"
#include "cli/put.h"
#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_file.h"
#include "net/address.h"
#include "node/roster_edits.h"
#include "node/text_file.h"
#include "node/units.h"
#include "rpc/certificates.h"

namespace tallyrun::cli {
namespace {

using ledger::Roster;

struct Options : Naming {
  node::RosterFiles files;
  std::vector<std::string> entries, governors, rivals, gone, addresses;
  std::optional<std::uint32_t> quorum, recovery_quorum;
  ledger::FeatureLevel feature_level = 0;
  std::string quorum_share;
  std::string lag_time = "0 s", lag_size = "0 B";
  std::uint32_t gaps = 0;
  std::optional<double> weight;
  std::optional<std::string> key;
  Duration retention{};
  std::optional<bool> voter;
  bool amend = false, cancel = false;
};

template <auto kChange>
absl::Status edit(const Options& options) {
  absl::StatusOr<Roster> draft = node::open_draft(options.files, options.amend);
  TALLYRUN_TRY(draft);
  TALLYRUN_TRY(kChange(*draft, options));
  return propose(options.files.proposal, *std::move(draft));
}

absl::Status change_nothing(Roster&, const Options&) { return absl::OkStatus(); }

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
  TALLYRUN_TRY(node::remove_member(roster, options.member));
  put("This expels {}: its last batches are delivered only if a voter has them. If it is honest, "
      "use `roster leave`.\n",
      options.member);
  return absl::OkStatus();
}

absl::Status leave(Roster& roster, const Options& options) {
  return node::mark_leaving(roster, options.member, !options.cancel);
}

absl::Status suspend(Roster& roster, const Options& options) {
  return node::set_suspended(roster, options.member, true);
}

absl::Status reinstate(Roster& roster, const Options& options) {
  return node::set_suspended(roster, options.member, false);
}

const ledger::Member* find_in(const Roster& roster, const std::string& name) {
  if (const ledger::Member* named = roster.find_present_or_former(name)) return named;
  const std::vector<const ledger::Member*> all = roster.everybody();
  const auto found =
      std::ranges::find_if(all, [&](const auto* it) { return is_number_of(name, it->name, it->id); });
  return found == all.end() ? nullptr : *found;
}

absl::Status set(Roster& roster, const Options& options) {
  return node::change_member(roster, options.member,
                             {options.addresses, options.weight, key_in(options), options.voter});
}

absl::Status set_feature_level(Roster& roster, const Options& options) {
  roster.feature_level = options.feature_level;
  return absl::OkStatus();
}

absl::Status set_quorum_share(Roster& roster, const Options& options) {
  const std::optional<ledger::QuorumShare> share = ledger::parse_quorum_share(options.quorum_share);
  if (!share)
    return absl::InvalidArgumentError(fmt::format("the share must be {}", ledger::kQuorumShareForms));
  roster.quorum_share = *share;
  return absl::OkStatus();
}

absl::Status set_longest_lag(Roster& roster, const Options& options) {
  const std::optional<Duration> time = node::parse_duration(options.lag_time);
  if (!time) return absl::InvalidArgumentError(R"(--time must be a time with its unit, such as "72 h")");
  const std::optional<std::size_t> bytes = node::parse_size(options.lag_size);
  if (!bytes) return absl::InvalidArgumentError(R"(--size must be a size with its unit, such as "20 TB")");
  roster.longest_lag = std::chrono::ceil<std::chrono::milliseconds>(*time);
  roster.longest_lag_bytes = *bytes;
  return absl::OkStatus();
}

absl::Status set_gaps(Roster& roster, const Options& options) {
  roster.gaps_max = options.gaps;
  return absl::OkStatus();
}

absl::Status set_retention(Roster& roster, const Options& options) {
  roster.retention = options.retention;
  return absl::OkStatus();
}

absl::Status begin_order(Roster& roster, const Options& options) {
  if (roster.order_from) return absl::FailedPreconditionError("the order has begun already");
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::Certificate> message = node->cut();
  if (!message.ok()) return options.target.explain(message.status());
  const absl::StatusOr<quorum::Certificate> cut = rpc::from_message(*message);
  TALLYRUN_TRY(cut);
  if (cut->network != roster.network) return absl::InvalidArgumentError("that node is of another network");
  roster.order_from.emplace(index_of(roster.next_member_id()));
  // A cut leaves out a stream that is erased.
  for (const ledger::Member& former : roster.former_members) {
    if (former.end)
      (*roster.order_from)[index_of(former.id)] = {former.end->tip.height, former.end->tip.next_sequence};
  }
  for (const auto& [origin, tip] : cut->tips()) {
    if (origin >= roster.next_member_id())
      return absl::FailedPreconditionError("that node has a newer roster; fetch it first");
    (*roster.order_from)[index_of(origin)] = {tip.height, tip.next_sequence};
  }
  return absl::OkStatus();
}

absl::Status resume_order(Roster& roster, const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::Identity> identity = node->describe();
  if (!identity.ok()) return options.target.explain(identity.status());
  if (!std::ranges::equal(as_bytes(identity->network()), roster.network))
    return absl::InvalidArgumentError("that node is of another network");
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return options.target.explain(status.status());
  const ByteView page = as_bytes(status->order().resumption());
  if (page.empty())
    return absl::FailedPreconditionError("no order stands still at that node, or it has yet to catch up");
  if (status->roster_version() + 1 != roster.version)
    return absl::FailedPreconditionError("that node follows another roster; fetch it first");
  roster.order_resumed.assign(page.begin(), page.end());
  return absl::OkStatus();
}

absl::Status add_producer(Roster& roster, const Options& options) {
  return node::add_producer(roster, options.member, options.producer, *key_in(options));
}

absl::Status revoke_producer(Roster& roster, const Options& options) {
  return node::revoke_producer(roster, options.member, options.producer);
}

// Who must sign is named as in the roster before. In the draft, a newcomer may have that name.
absl::Status declare_key_lost(Roster& roster, const Options& options) {
  const ledger::Member* const member =
      roster.parent.roster ? find_in(*roster.parent.roster, options.member) : nullptr;
  if (member == nullptr) return absl::NotFoundError("the roster has no member " + options.member);
  roster.lost_keys.insert(member->id);
  return absl::OkStatus();
}

absl::Status set_governors(Roster& roster, const Options& options) {
  std::vector<ledger::Governor> governors;
  for (const std::string& text : options.governors) {
    const absl::StatusOr<NamedKey> governor = parse_named_key(text);
    TALLYRUN_TRY(governor);
    governors.push_back({governor->name, governor->key});
  }
  ledger::Governance& governance = roster.governance;
  if (!governors.empty()) governance = ledger::with_default_quorums(std::move(governors));
  governance.quorum = options.quorum.value_or(governance.quorum);
  governance.recovery_quorum = options.recovery_quorum.value_or(governance.recovery_quorum);
  return absl::OkStatus();
}

absl::Status create(const Options& options) {
  for (const std::filesystem::path& file : {options.files.roster, options.files.proposal}) {
    if (std::error_code ignored; std::filesystem::exists(file, ignored))
      return absl::AlreadyExistsError(
          fmt::format("{} exists already; use `roster add`, or delete it", file.string()));
  }
  Roster roster{.network = ledger::new_network_id()};
  TALLYRUN_TRY(set_governors(roster, options));
  TALLYRUN_TRY(add(roster, options));
  return propose(options.files.proposal, std::move(roster));
}

absl::Status last_resort(Roster& roster, const Options& options) {
  if (!roster.parent.roster) return absl::FailedPreconditionError("the first roster needs no voters");
  roster.version = std::max(roster.version, roster.parent.roster->version + 2);
  roster.replaces.clear();
  for (const std::string& name : options.gone) TALLYRUN_TRY(node::remove_member(roster, name));
  return absl::OkStatus();
}

// The proposal under way may be among those to be replaced. Then the draft begins afresh.
absl::Status replace(const Options& options) {
  const bool afresh = !options.amend && std::ranges::any_of(options.rivals, [&](const std::string& file) {
    std::error_code ignored;
    return std::filesystem::equivalent(file, options.files.proposal, ignored);
  });
  absl::StatusOr<Roster> draft =
      node::open_draft({options.files.roster, afresh ? "" : options.files.proposal}, options.amend);
  TALLYRUN_TRY(draft);
  if (!draft->parent.roster) return absl::FailedPreconditionError("a first roster replaces none");
  if (draft->is_last_resort())
    return absl::FailedPreconditionError("a last resort replaces none; any --amend raises its version");
  for (const std::string& file : options.rivals) {
    // Its version is taken to be the draft's.
    if (const std::optional<ledger::Digest> digest = ledger::from_hex<ledger::Digest>(file)) {
      draft->replaces.insert(*digest);
      ++draft->version;
      continue;
    }
    const absl::StatusOr<Roster> rival = node::read_proposal(file);
    TALLYRUN_TRY(rival);
    if (!ledger::common_ancestor(*rival, *draft))
      return absl::InvalidArgumentError(file + " is another network's");
    node::replace(*draft, *rival);
    std::vector<std::string> dropped = ledger::describe_changes(*rival);
    for (const std::string& kept : ledger::describe_changes(*draft)) std::erase(dropped, kept);
    for (const std::string& change : dropped) {
      if (!change.starts_with("WARNING")) put("DROPPED from {}: {}\n", file, change);
    }
  }
  return propose(options.files.proposal, *std::move(draft));
}

std::string public_key_in_digits(const std::string& text) {
  const absl::StatusOr<ledger::PublicKey> key = read_public_key(text);
  if (!key.ok()) throw CLI::ValidationError{std::string{key.status().message()}};
  return ledger::to_hex(*key);
}

}  // namespace

void add_roster(Commands& commands) {
  CLI::App& group =
      commands.add_group("roster", "Found a network, and propose, sign and apply changes to its roster");
  group.footer(
      "A change is written as a proposal, to which --amend adds more. The governors `review` and `sign` "
      "that, and `apply` puts it in "
      "force.");
  const auto offer = [&](const std::string& name, const std::string& summary,
                         absl::Status (*run)(const Options&)) {
    const auto added = commands.add(group, name, summary, run);
    add_file_flags(added.command, added.options.files);
    if (run != create)
      added.command.add_flag("--amend", added.options.amend, "Add to the proposal under way");
    return added;
  };
  const auto offer_for_member = [&](auto... description) {
    const auto added = offer(description...);
    added.command.add_option("member", added.options.member, "The member's name")->required();
    return added;
  };

  const auto founding = offer("create", "Propose a network's first roster", create);
  for (const auto& [command, options] : {founding, offer("add", "Add members", edit<add>)})
    command.add_option("entries", options.entries, "Files that `member create` made")->required();
  for (const auto& [command, options] :
       {founding, offer("set-governors", "Change the governors or their quorums", edit<set_governors>)}) {
    command.add_option("--governor", options.governors, "NAME=KEY, once for each of them")
        ->allow_extra_args(false);
    command.add_option("--quorum", options.quorum, "How many must sign; by default just over half");
    command.add_option(
        "--recovery-quorum", options.recovery_quorum,
        "How many for a lost key, a last resort or other governors; by default over two thirds");
  }
  {
    auto [command, options] =
        offer_for_member("leave", "Let a member stop saving, and hand over its stream", edit<leave>);
    command.add_flag("--cancel", options.cancel, "Let a member that is leaving stay, and save again");
  }
  {
    auto [command, options] = offer_for_member(
        "release", "Remove a member that has handed over, and end its stream there", edit<release>);
    options.target.add_flags(command);
  }
  offer_for_member("suspend", "Keep nothing for a member beyond the retention", edit<suspend>);
  offer_for_member("reinstate", "Lift a member's suspension", edit<reinstate>);
  offer_for_member("remove", "Expel a member at once", edit<remove>);
  {
    auto [command, options] =
        offer_for_member("close", "Have a removed member's stream erased, or end one that the voters cannot",
                         edit<close_stream>);
    // Frees the disks; by how much was not measured. Off, since no member can fetch the stream afterwards.
    // For when all have it: journal/bug-h16-junk-stays.md.
    command.add_flag(
        "--trim", options.trim,
        "Let every node erase it once all named consumers have read it and the retention is over");
    // Lets readers end who would wait for ever; nothing was measured. Off, since it gives up saved batches.
    // For a stream that is reported as incomplete, with no copy left: journal/bug-l15-expelled-tail.md.
    command.add_flag("--shorten", options.shorten,
                     "Give up what other members hold, or the roster names, beyond that copy");
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer_for_member(
        "retire-keys", "Let a member's older keys, or all of a former member's, sign nothing more",
        edit<retire_keys>);
    options.target.add_flags(command);
  }
  {
    auto [command, options] =
        offer_for_member("set", "Change a member's addresses, weight, key or vote", edit<set>);
    command
        .add_option("--address", options.addresses,
                    "HOST:PORT; once for each that it is to have, the best first")
        ->allow_extra_args(false);
    command.add_option("--weight", options.weight, "Its share of a busy network");
    command.add_option("--key", options.key, "Its next public key")->transform(public_key_in_digits);
    command.add_option("--voter", options.voter, "Whether its signature counts toward a floor: yes or no");
  }
  {
    auto [command, options] =
        offer_for_member("add-producer", "Let another key submit at a member", edit<add_producer>);
    command.add_option("producer", options.producer, "A name for the producer")->required();
    command.add_option("--key", options.key, "Its public key")->required()->transform(public_key_in_digits);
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
  {
    auto [command, options] =
        offer("set-longest-lag", "Bound what is kept beyond the retention for a member or consumer that lags",
              edit<set_longest_lag>);
    command.add_option("--time", options.lag_time, R"(Such as "72 h"; default: no bound)");
    command.add_option("--size", options.lag_size,
                       R"(Of all streams together, such as "20 TB"; default: no bound)");
  }
  {
    auto [command, options] =
        offer("set-gaps", "Bound the gaps that are remembered in the numbers of each member's producers",
              edit<set_gaps>);
    command.add_option("COUNT", options.gaps, "Of all its producers together; 0 for the default")->required();
  }
  {
    auto [command, options] = offer(
        "begin-order", "Put all batches into one order, from those that a node has yet to see committed",
        edit<begin_order>);
    options.target.add_flags(command);
  }
  {
    auto [command, options] =
        offer("resume-order", "Have an order that stands still for good go on after a node's last cut",
              edit<resume_order>);
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer_for_member(
        "floor", "Give up a stream below a node's floor, when nobody can supply that part", edit<set_floor>);
    // Lets a stream go on that has a gap above the node's floor; nothing was measured. Off, since it gives up
    // more than the floor does. For a gap that nobody can supply: journal/bug-h10-growth-after-a-trim.md.
    command.add_flag("--at-end", options.at_end, "Take the end of the node's copy, even if it has a floor");
    // Lets the governors choose between histories; nothing was measured. Off, since a floor halts every
    // member that has another. For a member that only claims to, or an origin whose batches are not wanted:
    // journal/bug-floor-unchecked.md.
    command.add_flag("--shorten", options.shorten,
                     "Give up what only the origin has, or pass over another history");
    options.target.add_flags(command);
  }
  {
    auto [command, options] =
        offer("set-quorum-share", "Change how many voters must have a block before it is committed",
              edit<set_quorum_share>);
    command.add_option("share", options.quorum_share, "From majority to 2/3, such as 3/5 or 60%")->required();
  }
  {
    auto [command, options] =
        offer("set-feature-level", "Allow a release's new features, once every member runs it",
              edit<set_feature_level>);
    command.add_option("level", options.feature_level, "As `tallyrun --version` prints it")->required();
  }
  offer_for_member("lost-key", "Let the recovery quorum sign in place of a member", edit<declare_key_lost>);
  offer("propose", "Begin a proposal that is to be edited by hand", edit<change_nothing>);
  {
    auto [command, options] = offer("replace", "Withdraw proposals that some governors have signed", replace);
    command.add_option("proposals", options.rivals, "Their files or digests")->required();
  }
  {
    auto [command, options] =
        offer("last-resort", "Change the roster without the voters, when no quorum of them is left",
              edit<last_resort>);
    command.add_option("members", options.gone, "Those that are gone for good");
  }
  add_governing(commands, group);
}

}  // namespace tallyrun::cli
