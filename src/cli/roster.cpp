// The commands that write or extend a proposal.
#include <fmt/format.h>

#include "base/try.h"
#include "cli/governing.h"
#include "cli/local_network.h"
#include "cli/target.h"
#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_file.h"
#include "node/overruling.h"
#include "node/roster_edits.h"
#include "node/text_file.h"
#include "rpc/convert.h"

namespace tallyrun::cli {
namespace {

using ledger::Roster;

struct Options {
  node::RosterFiles files;
  std::vector<std::string> entries, governors, rivals;
  std::optional<std::uint32_t> quorum, recovery_quorum;
  std::string member;
  std::string producer;
  std::optional<std::string> address;
  std::optional<double> weight;
  std::optional<std::string> key;
  Duration retention{};
  std::optional<bool> voter;
  bool trim = false;
  bool shorten = false;
  bool at_end = false;
  bool amend = false;
  Target target;
};

template <absl::Status (*kChange)(Roster&, const Options&)>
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
  fmt::print(
      "This expels {}: its last batches are delivered only if `roster close` names them. If it is honest, "
      "use `roster leave`.\n",
      options.member);
  return absl::OkStatus();
}

absl::Status leave(Roster& roster, const Options& options) {
  return node::mark_leaving(roster, options.member);
}

absl::StatusOr<v1::NodeStatus> ask_node(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return options.target.explain(status.status());
  return status;
}

// Under an older roster, a stream might still grow unnoticed. Full disks are no obstacle, since the proposal
// may be what empties them.
absl::StatusOr<v1::NodeStatus> ask_current_node(const Roster& roster, const Options& options) {
  absl::StatusOr<v1::NodeStatus> status = ask_node(options);
  TALLYRUN_TRY(status);
  const std::uint64_t version = roster.parent.roster ? roster.parent.roster->version : 0;
  if (status->roster_version() != version)
    return absl::FailedPreconditionError(
        fmt::format("the node must have roster {}; apply that first", version));
  if (!status->ready() && status->state() != "disk_full" && status->state() != "not_replicated")
    return absl::FailedPreconditionError(fmt::format("the node must be ready, but is {}", status->state()));
  return status;
}

// The member's stream, at a node that has all of it that a majority has. It cannot wait for everybody: the
// machine whose key is to be retired may be gone, and any member could keep silent.
absl::StatusOr<v1::MemberStatus> ask_about_stream(const Roster& roster, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = ask_current_node(roster, options);
  TALLYRUN_TRY(status);
  std::vector<std::string> silent;
  for (const v1::MemberStatus& other : status->members()) {
    if (other.id() == status->member() && other.catching_up())
      return absl::FailedPreconditionError("the node is catching up, so it may not have the whole stream");
    if (other.id() != status->member() && !other.live()) silent.push_back(other.name());
  }
  const std::string names = fmt::format("{}", fmt::join(silent, ", "));
  if (2 * std::ssize(silent) >= status->members_size())
    return absl::FailedPreconditionError(
        fmt::format("the node must hear a majority, but does not hear {}", names));
  if (!silent.empty()) {
    fmt::print(
        "WARNING: the node does not hear {}. What only they hold of the stream is left out; if there is any, "
        "propose this again, at a node that has it.\n",
        names);
  }
  const absl::StatusOr<const v1::MemberStatus*> member = find_member(*status, options.member);
  TALLYRUN_TRY(member);
  if (std::ranges::count(status->catching_up_on(), (*member)->id()) > 0)
    return absl::FailedPreconditionError("the node is catching up on that stream; try again");
  if (status->replicas_unwritable() && (*member)->id() != status->member() && !options.shorten) {
    return absl::FailedPreconditionError(
        "the node cannot store the others' streams, so it may lack batches that are delivered; ask another "
        "or, if none can, the one that has the most, with --shorten");
  }
  return **member;
}

// No tip is not the beginning of the stream.
absl::StatusOr<ledger::Tip> tip_of(const v1::MemberStatus& stream) {
  if (stream.has_tip()) return rpc::from_message(stream.tip());
  return absl::FailedPreconditionError(
      fmt::format("the node does not say where its copy of the stream of {} ends", stream.name()));
}

absl::StatusOr<ledger::Position> ask_for_position(const v1::MemberStatus& stream, ledger::Sequence next,
                                                  const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  return node->position_before(member_at(stream.id()), next);
}

// That a copy is longer is not enough: an old disk may end in blocks that were lost, and replaced since.
absl::Status check_leads_through(const v1::MemberStatus& stream, ledger::Position named,
                                 const Options& options) {
  const absl::StatusOr<ledger::Position> held = ask_for_position(stream, named.next, options);
  if (held.ok() && *held == named) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the node's copy does not go on from batch {} of {} as the roster names it: {}", named.next - 1,
      stream.name(), held.ok() ? "it is of another history" : std::string{held.status().message()}));
}

// A node that lags would take back what the governors have let stand.
absl::Status check_reaches(const ledger::Tip& copy, const ledger::Tip& named, const Options& options) {
  if (copy.height >= named.height || options.shorten) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the roster names block {} already, but the node's copy ends at block {}; ask another node "
                  "or, if nobody can supply the rest, give it up with --shorten",
                  named.height, copy.height));
}

absl::Status close_at(const v1::MemberStatus& stream, Roster& roster, const Options& options) {
  const absl::StatusOr<ledger::Tip> tip = tip_of(stream);
  TALLYRUN_TRY(tip);
  ledger::StreamEnd end{*tip, options.trim};
  if (tip->mark != ledger::mark_of(tip->hash)) {
    const absl::StatusOr<ledger::Position> last = ask_for_position(stream, tip->next_sequence, options);
    TALLYRUN_TRY(last);
    end.last_read = last->hash;
  }
  return node::close_stream(roster, member_at(stream.id()), end, options.shorten);
}

// Null unless the roster in force lists it as a present member.
const ledger::Member* member_in_force(const Roster& draft, const v1::MemberStatus& stream) {
  return draft.parent.roster->find(member_at(stream.id()));
}

// A removed member's own node is never ready, and hears nobody. But it may be the only one to have the end.
absl::StatusOr<v1::MemberStatus> ask_about_end(const Roster& roster, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = ask_node(options);
  TALLYRUN_TRY(status);
  const auto own = std::ranges::find(status->former_members(), status->member(), &v1::MemberStatus::id);
  const absl::StatusOr<const v1::MemberStatus*> stream = find_member(*status, options.member);
  if (own == status->former_members().end() || stream.value_or(nullptr) != &*own)
    return ask_about_stream(roster, options);
  if (options.trim)
    return absl::FailedPreconditionError(
        "--trim would erase what is not handed over yet; ask a member's node");
  // Its disk may be old or empty, so its word can only add to what the members have.
  const ledger::Member* const listed = roster.find_present_or_former(member_at(own->id()));
  if (listed == nullptr || !listed->end || options.shorten) {
    return absl::FailedPreconditionError(
        fmt::format("{} may have less than the members have delivered; close the stream at a member's node "
                    "first, and then move the end on from here, with --amend",
                    own->name()));
  }
  TALLYRUN_TRY(check_leads_through(*own, listed->end->position(), options));
  fmt::print(
      "WARNING: this is the word of {} itself, which may have signed more since its removal. All that leads "
      "to "
      "that end will be delivered, as long as its node runs until a member has it.\n",
      own->name());
  return *own;
}

absl::Status close(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::MemberStatus> stream = ask_about_end(roster, options);
  TALLYRUN_TRY(stream);
  if (member_in_force(roster, *stream) != nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("{} is still a member, and may still save; apply its removal first, and close its stream "
                    "in the next proposal",
                    stream->name()));
  }
  return close_at(*stream, roster, options);
}

absl::Status release(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = ask_current_node(roster, options);
  TALLYRUN_TRY(status);
  const absl::StatusOr<const v1::MemberStatus*> stream = find_member(*status, options.member);
  TALLYRUN_TRY(stream);
  if (!(*stream)->handed_over()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} has not handed over its stream to this node yet; apply `roster leave` first, and see its status",
        options.member));
  }
  TALLYRUN_TRY(node::remove_member(roster, options.member));
  return close_at(**stream, roster, options);
}

// To move a retirement on, any node will do that has more. If only the origin has, it is not ready, since
// nobody stores its stream.
absl::StatusOr<v1::MemberStatus> ask_about_retirement(const Roster& roster, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = ask_node(options);
  TALLYRUN_TRY(status);
  const absl::StatusOr<const v1::MemberStatus*> stream = find_member(*status, options.member);
  TALLYRUN_TRY(stream);
  const ledger::Member* const member = roster.find_present_or_former(member_at((*stream)->id()));
  const auto has_more = [&](const ledger::RetiredKey& it) {
    return (*stream)->tip().height() > it.last.height;
  };
  if (member != nullptr && member->keys.size() == 1 && std::ranges::any_of(member->retired_keys, has_more)) {
    const ledger::Tip furthest =
        std::ranges::max(member->retired_keys, {}, [](const auto& it) { return it.last.height; }).last;
    if (check_leads_through(**stream, ledger::Position::at(furthest), options).ok()) return **stream;
  }
  return ask_about_stream(roster, options);
}

absl::Status retire_keys(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::MemberStatus> stream = ask_about_retirement(roster, options);
  TALLYRUN_TRY(stream);
  const ledger::Member *const before = member_in_force(roster, *stream), *const after = roster.find(
                                                                             member_at(stream->id()));
  if (before != nullptr && after != nullptr && before->key() != after->key()) {
    return absl::FailedPreconditionError(
        fmt::format("{} still signs with the key that would be retired; apply its new key first, and retire "
                    "the old one in the next proposal",
                    stream->name()));
  }
  const absl::StatusOr<ledger::Tip> tip = tip_of(*stream);
  TALLYRUN_TRY(tip);
  const ledger::Member* const member = roster.find_present_or_former(member_at(stream->id()));
  if (member != nullptr && member->keys.size() == 1) {
    for (const ledger::RetiredKey& key : member->retired_keys)
      TALLYRUN_TRY(check_reaches(*tip, key.last, options));
  }
  return node::retire_keys(roster, member_at(stream->id()), *tip);
}

// Only its number names a former member whose name a newcomer has taken.
const ledger::Member* find_in(const Roster& roster, const std::string& name) {
  if (const ledger::Member* named = roster.find_present_or_former(name)) return named;
  const std::vector<const ledger::Member*> all = roster.everybody();
  const auto found =
      std::ranges::find(all, name, [](const auto* it) { return std::to_string(index_of(it->id)); });
  return found == all.end() ? nullptr : *found;
}

// The node need not be ready: the floor may be just what it waits for.
absl::Status set_floor(Roster& roster, const Options& options) {
  const ledger::Member* const member = find_in(roster, options.member);
  if (member == nullptr) return absl::NotFoundError("the roster has no member " + options.member);
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::GetCheckpointResponse> answer = node->checkpoint(member->id, options.at_end);
  if (!answer.ok()) return options.target.explain(answer.status());
  const absl::StatusOr<ledger::Checkpoint> floor = ledger::parse_checkpoint(as_bytes(answer->checkpoint()));
  if (floor.ok() && floor->origin == member->id && floor->is_sound(roster.network))
    return node::set_floor(roster, *floor);
  return absl::DataLossError("the node's answer is no checkpoint of that stream in this network");
}

absl::Status set(Roster& roster, const Options& options) {
  return node::change_member(roster, options.member,
                             {options.address, options.weight, key_in(options), options.voter});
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

// The node need not be ready, nor have the latest roster: it is often the only one that has those blocks.
absl::Status ratify(Roster& roster, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = ask_node(options);
  TALLYRUN_TRY(status);
  const absl::StatusOr<const v1::MemberStatus*> stream = find_member(*status, options.member);
  TALLYRUN_TRY(stream);
  const absl::StatusOr<ledger::Tip> tip = tip_of(**stream);
  TALLYRUN_TRY(tip);
  if (const ledger::Member* member = roster.find_present_or_former(member_at((*stream)->id()))) {
    const auto producer = std::ranges::find(member->producers, options.producer, &ledger::Producer::name);
    if (producer != member->producers.end()) TALLYRUN_TRY(check_reaches(*tip, producer->ratified, options));
  }
  return node::ratify_producer(roster, member_at((*stream)->id()), options.producer, *tip);
}

absl::Status declare_key_lost(Roster& roster, const Options& options) {
  const ledger::Member* const member = find_in(roster, options.member);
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

absl::StatusOr<Roster> read_rival(const std::string& file, const Roster& draft) {
  absl::StatusOr<Roster> rival = node::read_proposal(file);
  if (!rival.ok() || (draft.parent.roster && ledger::common_ancestor(*rival, draft))) return rival;
  return absl::InvalidArgumentError(file + " is another network's");
}

void print_dropped(const Roster& draft, const Roster& rival, const std::string& file) {
  for (const std::string& change : node::changes_dropped(draft, rival))
    fmt::print("DROPPED from {}: {}\n", file, change);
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
  if (draft->overrules_all())
    return absl::FailedPreconditionError(
        "the proposal overrules all below its version; any --amend raises that");
  for (const std::string& name : options.rivals) {
    if (const std::optional<ledger::Digest> digest = ledger::from_hex<ledger::Digest>(name)) {
      node::replace(*draft, *digest);
      continue;
    }
    const absl::StatusOr<Roster> rival = read_rival(name, *draft);
    TALLYRUN_TRY(rival);
    node::replace(*draft, *rival);
    print_dropped(*draft, *rival, name);
  }
  return propose(options.files.proposal, *std::move(draft));
}

absl::Status overrule(Roster& draft, const Options& options) {
  if (!draft.replaces.empty())
    return absl::FailedPreconditionError("a proposal cannot both replace and overrule");
  std::map<std::string, Roster> rivals;
  for (const std::string& file : options.rivals) {
    const absl::StatusOr<Roster> rival = read_rival(file, draft);
    TALLYRUN_TRY(rival);
    if (!ledger::check_step(*rival).ok())
      return absl::FailedPreconditionError(
          file + " is a proposal that lacks signatures; void it with `tallyrun roster replace`");
    node::skip_past(draft, rivals[file] = *rival);
  }
  for (const auto& [file, rival] : rivals) {
    if (ledger::is_void(rival, draft) ||
        ledger::standing_of(rival, *draft.parent.roster) != ledger::Standing::kKnown)
      TALLYRUN_TRY(node::carry_over(draft, rival));
  }
  for (const auto& [file, rival] : rivals) print_dropped(draft, rival, file);
  return absl::OkStatus();
}

std::string check_public_key(const std::string& text) {
  return ledger::from_hex<ledger::PublicKey>(text) ? ""
                                                   : "must be the 64 digits that `tallyrun keygen` printed";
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
    command.add_option("--recovery-quorum", options.recovery_quorum,
                       "How many for a lost key, a conflict or other governors; by default over two thirds");
  }
  offer_for_member("leave", "Let a member stop saving, and hand over its stream", edit<leave>);
  {
    auto [command, options] = offer_for_member(
        "release", "Remove a member that has handed over, and end its stream there", edit<release>);
    options.target.add_flags(command);
  }
  offer_for_member("remove", "Expel a member at once", edit<remove>);
  {
    auto [command, options] =
        offer_for_member("close", "End a removed member's stream where a node's copy ends", edit<close>);
    // Frees the disks before the retention is over; by how much was not measured. Off, since a reader without
    // a name may still want the stream. For a member that sent junk: journal/bug-h16-junk-stays.md.
    command.add_flag("--trim", options.trim,
                     "Let every node erase it once its named consumers have read it, whatever the retention");
    // Lets readers end who would wait for ever; nothing was measured. Off, since it gives up saved batches.
    // For a stream that is reported as incomplete, with no copy left: journal/bug-l15-expelled-tail.md.
    command.add_flag("--shorten", options.shorten,
                     "Give up what lies between there and an end that nobody can supply");
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer_for_member(
        "retire-keys", "Let a member's older keys stand only for a node's copy", edit<retire_keys>);
    // Lets a stolen key be retired when every disk is full; nothing was measured. Off, since the batches
    // beyond that node's copy then wait for the governors: journal/bug-closing-at-full-disks.md.
    command.add_flag("--shorten", options.shorten,
                     "Take the word of a node whose replicas are full, or that has less than is named");
    options.target.add_flags(command);
  }
  {
    auto [command, options] =
        offer_for_member("set", "Change a member's address, weight, key or vote", edit<set>);
    command.add_option("--address", options.address, "HOST:PORT");
    command.add_option("--weight", options.weight, "Its share of a busy network");
    command.add_option("--key", options.key, "Its next public key")->check(check_public_key);
    command.add_option("--voter", options.voter, "Whether its signature counts toward a floor: yes or no");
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
        offer_for_member("ratify", "Let a revoked producer's batches in a node's copy stand", edit<ratify>);
    command.add_option("producer", options.producer, "The producer's name")->required();
    // For a named block that is lost; nothing was measured. Off, since the batches beyond that node's copy
    // then wait for the governors again: journal/bug-named-block-moved-back.md.
    command.add_flag("--shorten", options.shorten, "Take the word of a node that has less than is ratified");
    options.target.add_flags(command);
  }
  {
    auto [command, options] =
        offer("set-retention", "Change how long every member keeps a batch", edit<set_retention>);
    add_retention(command, "retention", options.retention)->required();
  }
  {
    auto [command, options] = offer_for_member(
        "floor", "Give up a stream below a node's floor, when nobody can supply that part", edit<set_floor>);
    // Lets a stream go on that has a gap above the node's floor; nothing was measured. Off, since it gives up
    // more than the floor does. For a gap that nobody can supply: journal/bug-h10-growth-after-a-trim.md.
    command.add_flag("--at-end", options.at_end, "Take the end of the node's copy, even if it has a floor");
    options.target.add_flags(command);
  }
  offer_for_member("lost-key", "Let the recovery quorum sign in place of a member", edit<declare_key_lost>);
  offer("propose", "Begin a proposal that is to be edited by hand", edit<change_nothing>);
  {
    auto [command, options] = offer("replace", "Void proposals that some governors have signed", replace);
    command.add_option("proposals", options.rivals, "Their files or digests")->required();
  }
  {
    auto [command, options] = offer("overrule", "Settle a conflict between rosters in force", edit<overrule>);
    command.add_option("rivals", options.rivals, "The rosters that are to lose")->required();
  }
  add_governing(commands, group);
}

}  // namespace tallyrun::cli
