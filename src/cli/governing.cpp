#include "cli/governing.h"

#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "cli/keys.h"
#include "cli/put.h"
#include "cli/target.h"
#include "ledger/boundary.h"
#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_changes.h"
#include "ledger/roster_file.h"
#include "node/signing_log.h"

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
  bool names_proposal = false;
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

absl::StatusOr<Roster> roster_at(const Target& target, const client::Node& node) {
  const absl::StatusOr<v1::GetRosterResponse> answer = node.roster();
  if (!answer.ok()) return target.explain(answer.status());
  return ledger::parse_roster_toml(answer->roster_toml(), "the node's roster");
}

bool awaits_a_boundary(const Roster& roster) {
  return roster.commit && std::ranges::any_of(roster.everybody(), [&](const ledger::Member* member) {
           return ledger::Withdrawals::of(roster, member->id).frozen_by == roster.version;
         });
}

// Returns the roster that is in force afterwards, with the voters' signatures.
absl::StatusOr<Roster> enact_at(const Target& target, const Roster& roster) {
  const absl::StatusOr<client::Node> node =
      target.connect(3min);  // longer than the node waits for the voters
  TALLYRUN_TRY(node);
  TALLYRUN_TRY(target.explain(node->apply_roster(ledger::to_toml(roster)).status()));
  absl::StatusOr<Roster> enacted = roster_at(target, *node);
  // Checks that go by the file would let a withdrawn key sign any block.
  const Instant deadline = Instant::clock::now() + 15s;
  for (; enacted.ok() && awaits_a_boundary(*enacted) && Instant::clock::now() < deadline;
       enacted = roster_at(target, *node))
    std::this_thread::sleep_for(100ms);
  TALLYRUN_TRY(enacted);
  if (awaits_a_boundary(*enacted))
    put("The voters have yet to agree where it takes effect. Then run `tallyrun roster fetch`.\n");
  if (enacted->commit || !enacted->is_last_resort()) {
    put("The node has roster {}, and passes it on.\n", roster.version);
  } else {
    put("The node has roster {}. Apply it at each voter's node: it spreads only once {} of them have it.\n",
        roster.version, enacted->commit_quorum());
  }
  return enacted;
}

// It tells a repeated command, as for each voter after a last resort, from a mistaken name.
Path applied_copy_of(const Path& proposal_file) { return proposal_file.string() + ".applied"; }

void put_away_proposal(const Options& options) {
  const auto& [roster_file, proposal_file] = options.files;
  std::error_code ignored;
  if (std::filesystem::equivalent(proposal_file, roster_file, ignored)) return;
  if (options.names_proposal) {
    std::filesystem::rename(proposal_file, applied_copy_of(proposal_file), ignored);
  } else {
    std::filesystem::remove(proposal_file, ignored);
  }
}

absl::Status apply(const Options& options) {
  const auto& [roster_file, proposal_file] = options.files;
  std::error_code ignored;
  const bool is_proposed = std::filesystem::exists(proposal_file, ignored);
  if (!is_proposed && options.names_proposal &&
      !std::filesystem::exists(applied_copy_of(proposal_file), ignored)) {
    return absl::NotFoundError(fmt::format("there is no {}, so nothing is applied", proposal_file.string()));
  }
  absl::StatusOr<Roster> roster = ledger::read_roster_file(is_proposed ? proposal_file : roster_file);
  TALLYRUN_TRY(roster);
  if (!is_proposed) put("There is no {}, so {} is given.\n", proposal_file.string(), roster_file.string());
  const bool is_founding = roster->parent.roster == nullptr;
  if (!options.offline && !is_founding) roster = enact_at(options.target, *roster);
  TALLYRUN_TRY(roster);
  TALLYRUN_TRY(node::update_roster_file(roster_file, *roster));
  if (!is_proposed) return absl::OkStatus();
  put_away_proposal(options);
  put("{} has version {}, with {} members.\n", roster_file.string(), roster->version, roster->members.size());
  if (options.offline && !is_founding && !roster->is_last_resort())
    put("It takes effect once a node has put it to the voters, and they have committed it.\n");
  return absl::OkStatus();
}

absl::Status fetch(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<Roster> roster = roster_at(options.target, *node);
  TALLYRUN_TRY(roster);
  TALLYRUN_TRY(node::update_roster_file(options.files.roster, *roster));
  put("The node has roster {}; {} is no older than that.\n", roster->version, options.files.roster.string());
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
  if (equals == text.npos) return absl::InvalidArgumentError("a key needs a name; write NAME=KEY");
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
    auto [command, options] = offer(
        "apply", "Give the signed proposal to one node, and wait until the voters have committed it", apply);
    // Needs no running node; nothing was measured. Off, since the roster then waits until a node reads that
    // file. For nodes that are down. See journal/governing-the-roster.md.
    command.add_flag("--offline", options.offline, "Only make it the roster file");
    command.get_option("--proposal")->each([&is_named = options.names_proposal](const std::string&) {
      is_named = true;
    });
    command.footer(
        "The proposal then becomes the roster file. Without a proposal, that file is given.\n"
        "A file that --proposal names must exist, or have been applied: it is then kept as NAME.applied.");
    options.target.add_flags(command);
  }
  {
    auto [command, options] = offer("fetch", "Bring the roster file up to date from a node", fetch);
    options.target.add_flags(command);
  }
  offer("log", "Check every version of the roster file, and show what it changed", log);
}

}  // namespace tallyrun::cli
