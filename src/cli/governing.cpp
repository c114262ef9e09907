#include "cli/governing.h"

#include <fmt/format.h>

#include <iostream>

#include "cli/keys.h"
#include "cli/put.h"
#include "cli/target.h"
#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_file.h"
#include "node/signing_log.h"
#include "node/text_file.h"

namespace tallyrun::cli {
namespace {

using ledger::Roster;
using Path = std::filesystem::path;

// Half of a digest is still too much to forge.
constexpr std::size_t kDigitsMin = 32;

struct Options {
  node::RosterFiles files;
  std::vector<std::string> keys;
  std::vector<Path> copies;
  std::optional<std::string> digest;
  bool yes = false;
  bool offline = false;
  Target target;
};

void print_changes(const Roster& proposal) {
  const Roster* const parent = proposal.parent.roster.get();
  put("Version {} of network {}{}:\n", proposal.version, ledger::to_hex(proposal.network),
      parent ? fmt::format(", after version {} ({:.16})", parent->version,
                           ledger::to_hex(proposal.parent.digest))
             : "");
  for (const std::string& change : ledger::describe_changes(proposal)) put("  {}\n", change);
  if (const ledger::Approval approval = ledger::approval_of(proposal); !approval.reason.empty())
    put("It needs the RECOVERY QUORUM of {}, since {}.\n", approval.quorum, approval.reason);
  put("Digest: {}\n", ledger::to_hex(proposal.digest()));
}

void print_signers(const Roster& proposal) {
  const ledger::Approval approval = ledger::approval_of(proposal);
  if (!approval.governors_signed.empty()) put("Signed by {}. ", fmt::join(approval.governors_signed, ", "));
  put("{}\n", approval.is_complete()
                  ? "It is ready for `tallyrun roster apply`."
                  : fmt::format("It still needs the signature of {}.", approval.shortfall()));
}

absl::Status review(const Options& options) {
  const absl::StatusOr<Roster> proposal = node::read_proposal(options.files.proposal);
  TALLYRUN_TRY(proposal);
  print_changes(*proposal);
  TALLYRUN_TRY(node::check_current(*proposal, options.files.roster));
  print_signers(*proposal);
  return absl::OkStatus();
}

absl::Status ask_for_consent() {
  put("Sign this? Type yes: ");
  std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "yes") return absl::OkStatus();
  return absl::CancelledError("nothing is signed; answer yes, or give --digest or --yes");
}

absl::Status sign_with(const std::string& name, Roster& proposal) {
  const absl::StatusOr<client::Signer> key = client::Signer::open(name, ask_at_terminal);
  TALLYRUN_TRY(key);
  if (!ledger::may_sign(proposal, key->public_key()))
    return absl::PermissionDeniedError((client::is_on_token(name) ? "the one on the token" : name) +
                                       " is neither a governor's key nor a member's");
  Roster signed_too = proposal;
  signed_too.sort();
  const absl::StatusOr<ledger::Signature> signature = key->sign(signed_too.digest());
  TALLYRUN_TRY(signature);
  signed_too.signatures[key->public_key()] = *signature;
  const Roster& governing = proposal.parent.roster ? *proposal.parent.roster : proposal;
  if (governing.governance.find(key->public_key())) {
    // Governors sign last, so that they spend their one signature only on what they can complete.
    if (const auto missing = ledger::approval_of(signed_too).members_missing; !missing.empty()) {
      return absl::FailedPreconditionError(
          fmt::format("it gives {} a new key or producer, so that member must sign first; if it cannot, see "
                      "`tallyrun roster lost-key`",
                      fmt::join(missing, " and ")));
    }
    const absl::StatusOr<Path> key_file = file_for_key(name, *key);
    TALLYRUN_TRY(key_file);
    TALLYRUN_TRY(node::log_signing(*key_file, proposal));
  }
  proposal = std::move(signed_too);
  return absl::OkStatus();
}

absl::Status sign(const Options& options) {
  absl::StatusOr<Roster> proposal = node::read_proposal(options.files.proposal);
  TALLYRUN_TRY(proposal);
  if (options.digest && (options.digest->size() < kDigitsMin ||
                         !ledger::to_hex(proposal->digest()).starts_with(*options.digest))) {
    return absl::FailedPreconditionError(
        fmt::format("that is not the digest of {}, or not {} digits of it; review it again",
                    options.files.proposal.string(), kDigitsMin));
  }
  TALLYRUN_TRY(node::check_current(*proposal, options.files.roster));
  print_changes(*proposal);
  if (!options.digest && !options.yes) TALLYRUN_TRY(ask_for_consent());
  for (const std::string& key : options.keys) TALLYRUN_TRY(sign_with(key, *proposal));
  TALLYRUN_TRY(node::write_proposal(options.files.proposal, *proposal));
  print_signers(*proposal);
  return absl::OkStatus();
}

absl::Status merge(const Options& options) {
  absl::StatusOr<Roster> proposal = node::read_proposal(options.files.proposal);
  TALLYRUN_TRY(proposal);
  for (const Path& file : options.copies) {
    absl::StatusOr<Roster> copy = node::read_proposal(file);
    TALLYRUN_TRY(copy);
    if (copy->digest() != proposal->digest())
      return absl::InvalidArgumentError(file.string() + " is another proposal than " +
                                        options.files.proposal.string());
    proposal->signatures.merge(copy->signatures);
  }
  return propose(options.files.proposal, *std::move(proposal));
}

// The governors took those proposals to be incomplete.
absl::Status check_replaces_none_in_force(const client::Node& node, const Roster& roster) {
  const absl::StatusOr<v1::GetRosterResponse> answer = node.roster();
  TALLYRUN_TRY(answer);
  const absl::StatusOr<Roster> present =
      ledger::parse_roster_toml(answer->roster_toml(), "the node's roster");
  TALLYRUN_TRY(present);
  if (!ledger::is_void(*present, roster)) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("version {}, which this replaces, was completed and is in force at that node; fetch it, "
                  "and propose the change anew",
                  present->version));
}

// Or the two sides of a partition could remove each other, and newcomers could outnumber all who have run.
absl::Status check_majority_is_there(const client::Node& node, const Roster& roster) {
  const Roster& parent = *roster.parent.roster;
  if (roster.overrules_all() ||
      std::ranges::equal(roster.members, parent.members, {}, &ledger::Member::id, &ledger::Member::id))
    return absl::OkStatus();
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  if (status->roster_version() >= roster.version) return absl::OkStatus();
  // They are asked anew, since a member still counts as live for a while after a cut.
  const absl::StatusOr<v1::CompareCopiesResponse> answers = node.compare_copies(member_at(status->member()));
  TALLYRUN_TRY(answers);
  const auto is_there = [&](const v1::MemberStatus& it) {
    return std::ranges::count(answers->silent(), it.id()) == 0 && parent.find(member_at(it.id())) != nullptr;
  };
  const std::ptrdiff_t count = std::ranges::count_if(status->members(), is_there);
  if (2 * count > std::ssize(parent.members)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the node is in touch with only {} of {} members, and to add or remove one takes a majority. If the "
      "others "
      "are gone for good, and not merely cut off, run `tallyrun roster apply --offline`, and then this again",
      count, parent.members.size()));
}

absl::Status hand_to_node(const Target& target, const Roster& roster, bool is_proposed) {
  const absl::StatusOr<client::Node> node = target.connect(3min);  // asking the members may take a lease
  TALLYRUN_TRY(node);
  if (is_proposed) TALLYRUN_TRY(target.explain(check_majority_is_there(*node, roster)));
  if (!roster.replaces.empty()) TALLYRUN_TRY(target.explain(check_replaces_none_in_force(*node, roster)));
  TALLYRUN_TRY(target.explain(node->apply_roster(ledger::to_toml(roster)).status()));
  put("The node has roster {}, and passes it on.\n", roster.version);
  return absl::OkStatus();
}

absl::Status apply(const Options& options) {
  const auto& [roster_file, proposal_file] = options.files;
  std::error_code ignored;
  const bool is_proposed = std::filesystem::exists(proposal_file, ignored);
  const absl::StatusOr<Roster> roster = ledger::read_roster_file(is_proposed ? proposal_file : roster_file);
  TALLYRUN_TRY(roster);
  const bool is_founding = roster->parent.roster == nullptr;
  if (!options.offline && !is_founding) TALLYRUN_TRY(hand_to_node(options.target, *roster, is_proposed));
  if (!is_proposed) return absl::OkStatus();
  TALLYRUN_TRY(node::update_roster_file(roster_file, *roster));
  if (!std::filesystem::equivalent(proposal_file, roster_file, ignored))
    std::filesystem::remove(proposal_file, ignored);
  put("{} has version {}, with {} members.\n", roster_file.string(), roster->version, roster->members.size());
  return absl::OkStatus();
}

absl::Status fetch(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::GetRosterResponse> answer = node->roster();
  if (!answer.ok()) return options.target.explain(answer.status());
  const absl::StatusOr<Roster> roster = ledger::parse_roster_toml(answer->roster_toml(), "the node's roster");
  TALLYRUN_TRY(roster);
  if (!answer->rival_toml().empty()) {
    const Path rival = options.files.roster.parent_path() / "rival.toml";
    const absl::StatusOr<Roster> ours = ledger::read_roster_file(options.files.roster);
    const bool has_lost = ours.ok() && ledger::is_void(*roster, *ours);
    TALLYRUN_TRY(node::write_text_file(rival, has_lost ? answer->roster_toml() : answer->rival_toml()));
    put("CONFLICT: the node has seen two signed rosters. The other one is now in {}.\n", rival.string());
  }
  TALLYRUN_TRY(node::update_roster_file(options.files.roster, *roster));
  put("The node has roster {}; {} is up to date.\n", roster->version, options.files.roster.string());
  return absl::OkStatus();
}

absl::Status log(const Options& options) {
  const absl::StatusOr<Roster> roster = ledger::read_roster_file(options.files.roster);
  TALLYRUN_TRY(roster);
  for (const Roster* step : roster->chain()) put("{}\n", ledger::describe_step(*step));
  return absl::OkStatus();
}

}  // namespace

absl::Status propose(const Path& file, Roster proposal) {
  proposal.sort();
  TALLYRUN_TRY(node::write_proposal(file, proposal));
  print_changes(proposal);
  print_signers(proposal);
  return absl::OkStatus();
}

absl::StatusOr<NamedKey> parse_named_key(const std::string& text) {
  const std::size_t equals = text.find('=');
  if (equals == text.npos) return absl::InvalidArgumentError(text + " is not NAME=KEY");
  const absl::StatusOr<ledger::PublicKey> key = read_public_key(text.substr(equals + 1));
  TALLYRUN_TRY(key);
  return NamedKey{text.substr(0, equals), *key};
}

void add_file_flags(CLI::App& command, node::RosterFiles& files) {
  command.add_option("--roster", files.roster, "The roster file")->capture_default_str();
  command.add_option("--proposal", files.proposal, "The proposal file")->capture_default_str();
}

void add_governing(Commands& commands, CLI::App& group) {
  const auto offer = [&](const std::string& name, const std::string& summary,
                         absl::Status (*run)(const Options&)) {
    const auto added = commands.add(group, name, summary, run);
    add_file_flags(added.command, added.options.files);
    return added;
  };
  offer("review", "Show what the proposal changes, and who must still sign", review);
  {
    auto [command, options] =
        offer("sign", "Show the proposal, ask, and sign it as a governor or a member", sign);
    command.add_option("--key", options.keys, "The signer's key: a file or a PKCS#11 URI")->required();
    command.add_option("--digest", options.digest,
                       "Do not ask, but sign only if it still has the digest that `review` showed");
    // Lets a script sign; nothing was measured. Off, so that a governor sees what it signs. For tests and
    // drills; with real keys, prefer --digest. See journal/governing-the-roster.md.
    command.add_flag("--yes", options.yes, "Do not ask");
  }
  {
    auto [command, options] = offer("merge", "Collect signatures from copies of the proposal", merge);
    command.add_option("copies", options.copies, "Copies that were signed apart")->required();
  }
  {
    auto [command, options] =
        offer("apply", "Give the signed proposal to one node, from where it spreads", apply);
    // Needs no running node; nothing was measured. Off, since no node then checks or spreads the roster. For
    // a file that goes to nodes which are down. See journal/governing-the-roster.md.
    command.add_flag("--offline", options.offline, "Only make it the roster file");
    command.footer("The proposal then becomes the roster file. Without a proposal, that file is given.");
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer("fetch", "Bring the roster file up to date from a node", fetch);
    options.target.add_flags(command);
  }
  offer("log", "Check every version of the roster file, and show what it changed", log);
}

}  // namespace tallyrun::cli
