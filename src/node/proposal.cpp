#include "node/proposal.h"

#include <fmt/core.h>

#include <bit>

#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/key_file.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_file.h"
#include "ledger/roster_log.h"
#include "net/address.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

using ledger::Roster;
using Path = std::filesystem::path;

bool is_in_chain(const Roster& roster, const Roster& newest) {
  return newest.digest() == roster.digest() || newest.descends_from(roster.digest());
}

bool has_governors_signature(const Roster& proposal) {
  return !ledger::approval_of(proposal).governors_signed.empty();
}

// A signature stays valid for what it was given to, so the new draft must take that one's place.
Roster reopen(const Roster& proposal) {
  Roster draft = proposal;
  draft.signatures.clear();
  if (!has_governors_signature(proposal)) return draft;
  if (!proposal.parent.roster) {
    draft.network = ledger::new_network_id();
  } else if (proposal.is_last_resort()) {
    ++draft.version;
  } else {
    replace(draft, proposal);
  }
  return draft;
}

std::ptrdiff_t count_members_only_in(const Roster& one, const Roster& other) {
  return std::ranges::count_if(one.members, [&](const ledger::Member& it) { return !other.find(it.id); });
}

// Under any other id, a producer could inherit the numbers of one that an earlier release's void roster has
// added.
absl::Status check_new_producers(const ledger::Member* before, const ledger::Member& after) {
  for (const ledger::Producer& producer : after.producers) {
    const ledger::ProducerId id = ledger::producer_id_of(producer.key);
    if (producer.id == id || (before != nullptr && before->find(producer.id) != nullptr)) continue;
    return absl::FailedPreconditionError(
        fmt::format(R"(the new producer "{}" of "{}" must have the id {}, which follows from its key)",
                    producer.name, after.name, static_cast<std::uint32_t>(id)));
  }
  return absl::OkStatus();
}

std::map<ledger::PublicKey, std::string> holders_of_keys(const Roster& roster) {
  std::map<ledger::PublicKey, std::string> holders;
  for (const ledger::Governor& governor : roster.governance.governors) holders[governor.key] = governor.name;
  for (const ledger::Member* member : roster.everybody()) {
    for (const ledger::PublicKey& key : member->keys) holders[key] = member->name;
    for (const ledger::Producer& producer : member->producers) holders[producer.key] = producer.name;
  }
  return holders;
}

ledger::PublicKey half_if_secret(const ledger::PublicKey& digits) {
  return ledger::SigningKey{std::bit_cast<ledger::Seed>(digits)}.public_key();
}

// Former members and revoked producers stay in a roster, but former governors do not.
std::set<ledger::PublicKey> keys_ever_in(const Roster& roster) {
  std::set<ledger::PublicKey> keys;
  for (const auto& [key, holder] : holders_of_keys(roster)) keys.insert(key);
  for (const ledger::Member* member : roster.everybody()) {
    for (const ledger::RetiredKey& retired : member->retired_keys) keys.insert(retired.key);
  }
  for (const Roster* step : roster.chain()) {
    for (const ledger::Governor& governor : step->governance.governors) keys.insert(governor.key);
  }
  return keys;
}

// One secret in sixteen of those that earlier releases made passes for a public half. So the two halves of a
// key must never both be listed, in either order: then no secret that a roster shows can sign anything.
absl::Status check_new_keys(const Roster& before, const Roster& after) {
  const auto known = holders_of_keys(before);
  auto added = holders_of_keys(after);
  std::erase_if(added, [&](const auto& it) { return known.contains(it.first); });
  if (added.empty()) return absl::OkStatus();
  std::set<ledger::PublicKey> listed = keys_ever_in(after);
  listed.merge(keys_ever_in(before));
  for (const auto& [key, holder] : added) {
    if (ledger::from_hex<ledger::Seed>(holder))
      return absl::InvalidArgumentError("a name cannot be 64 digits, which may be a secret key");
    if (ledger::is_public_half(key) && !listed.contains(half_if_secret(key))) continue;
    return absl::InvalidArgumentError(
        fmt::format(R"(the key of "{}" is no public key, and may be a secret one)", holder));
  }
  for (const ledger::PublicKey& digits : listed) {
    const auto exposed = added.find(half_if_secret(digits));
    if (exposed == added.end()) continue;
    return absl::InvalidArgumentError(
        fmt::format(R"(a roster shows the secret of the key of "{}" in place of a public key; make another)",
                    exposed->second));
  }
  return absl::OkStatus();
}

// A node can listen there, but no peer can call it.
bool is_wildcard(const std::string& text) {
  const absl::StatusOr<net::Address> address = net::parse_address(text);
  if (!address.ok()) return false;
  const std::optional<net::Endpoint> literal = address->literal();
  return address->port == 0 || (literal && net::unmapped(literal->address()).is_unspecified());
}

absl::Status check_new_addresses(const Roster& before, const Roster& after) {
  std::multiset<std::string> listed;
  for (const ledger::Member& member : after.members)
    std::ranges::copy(member.addresses(), std::inserter(listed, listed.end()));
  for (const ledger::Member& member : after.members) {
    const ledger::Member* const was = before.find(member.id);
    for (const std::string& address : member.addresses()) {
      if (address.empty() || (was != nullptr && std::ranges::count(was->addresses(), address) > 0)) continue;
      if (is_wildcard(address)) {
        return absl::InvalidArgumentError(
            fmt::format(R"("{}" cannot have {}, which no peer can call)", member.name, address));
      }
      if (listed.count(address) == 1) continue;
      return absl::InvalidArgumentError(
          fmt::format(R"("{}" cannot have {}, which is another member's address)", member.name, address));
    }
  }
  return absl::OkStatus();
}

// For what is yet to be signed. A roster in force need not satisfy this.
absl::Status check_may_be_proposed(const Roster& proposal) {
  const Roster* const parent = proposal.parent.roster.get();
  const Roster nothing;
  TALLYRUN_TRY(check_new_keys(parent != nullptr ? *parent : nothing, proposal));
  TALLYRUN_TRY(check_new_addresses(parent != nullptr ? *parent : nothing, proposal));
  if (parent == nullptr || proposal.is_last_resort()) return absl::OkStatus();
  if (count_members_only_in(proposal, *parent) > 1 || count_members_only_in(*parent, proposal) > 1) {
    return absl::FailedPreconditionError(
        "a roster may add one member and remove one, but no more; apply that before you propose the next");
  }
  for (const ledger::Member* member : proposal.everybody())
    TALLYRUN_TRY(check_new_producers(parent->find_present_or_former(member->id), *member));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Roster> read_proposal(const Path& file) {
  absl::StatusOr<Roster> proposal = ledger::read_roster_file(file, ledger::SignatureCheck::kIgnore);
  TALLYRUN_TRY(proposal);
  TALLYRUN_TRY(ledger::check_proposal(*proposal));
  const ledger::Digest digest = proposal->digest();
  std::erase_if(proposal->signatures, [&](const auto& entry) {
    return !ledger::may_sign(*proposal, entry.first) || !ledger::verify(entry.first, digest, entry.second);
  });
  return proposal;
}

absl::Status write_proposal(const Path& file, Roster proposal) {
  proposal.sort();
  TALLYRUN_TRY(ledger::check_proposal(proposal));
  TALLYRUN_TRY(check_may_be_proposed(proposal));
  return write_text_file(file, ledger::to_toml(proposal));
}

absl::StatusOr<Roster> open_draft(const RosterFiles& files, bool amend) {
  const absl::StatusOr<Roster> present = ledger::read_roster_file(files.roster);
  const absl::StatusOr<Roster> under_way = read_proposal(files.proposal);
  const bool is_founding = absl::IsNotFound(present.status()) && under_way.ok() && !under_way->parent.roster;
  if (!is_founding) {
    TALLYRUN_TRY(present);
    if (absl::IsNotFound(under_way.status()) || (under_way.ok() && is_in_chain(*under_way, *present)))
      return ledger::child_of(std::make_shared<const Roster>(*present));
    TALLYRUN_TRY(under_way);
    if (under_way->parent.digest != present->digest()) {
      return absl::FailedPreconditionError(
          fmt::format("{} was not begun from {}; delete it, or fetch the roster in force",
                      files.proposal.string(), files.roster.string()));
    }
  }
  if (amend) return reopen(*under_way);
  return absl::AlreadyExistsError(fmt::format(
      "{} holds a proposal already, which `tallyrun roster review` shows. Add to it with --amend, name "
      "another file "
      "with --proposal, or {}",
      files.proposal.string(),
      has_governors_signature(*under_way) ? "withdraw it with `tallyrun roster replace`" : "delete it"));
}

void replace(Roster& draft, const Roster& proposal) {
  draft.replaces.insert(proposal.digest());
  draft.replaces.insert(proposal.replaces.begin(), proposal.replaces.end());
  draft.version = std::max({draft.version, draft.parent.roster->version + 2, proposal.version + 1});
}

absl::Status check_current(const Roster& proposal, const Path& roster_file) {
  TALLYRUN_TRY(check_may_be_proposed(proposal));
  const absl::StatusOr<Roster> present = ledger::read_roster_file(roster_file);
  if (absl::IsNotFound(present.status())) return absl::OkStatus();
  TALLYRUN_TRY(present);
  if (!ledger::common_ancestor(proposal, *present))
    return absl::FailedPreconditionError(fmt::format("{} is another network's roster", roster_file.string()));
  if (proposal.descends_from(present->digest())) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the proposal is outdated: {} has gone on to version {}{}", roster_file.string(), present->version,
      is_in_chain(proposal, *present) ? ", and includes it" : " without it; propose the change anew"));
}

absl::Status update_roster_file(const Path& file, const Roster& roster) {
  absl::StatusOr<Roster> present = ledger::read_roster_file(file);
  if (absl::IsNotFound(present.status())) return write_text_file(file, ledger::to_toml(roster));
  TALLYRUN_TRY(present);
  if (!ledger::common_ancestor(roster, *present))
    return absl::FailedPreconditionError(fmt::format("{} is another network's roster", file.string()));
  const auto ours = std::make_shared<const Roster>(*std::move(present)),
             theirs = std::make_shared<const Roster>(roster);
  // The file may end with a proposal that has lost.
  const bool has_lost =
      standing_of(*enacted_part(theirs, ledger::Source::kOperator), *ours) == ledger::Standing::kConflict;
  const auto joined = join(has_lost ? enacted_part(ours, ledger::Source::kPeer) : ours, theirs);
  if (joined.ok())
    return *joined == ours ? absl::OkStatus() : write_text_file(file, ledger::to_toml(**joined));
  return absl::AbortedError(
      fmt::format("roster {} conflicts with {}, which has another successor of version {}", roster.version,
                  file.string(), ledger::common_ancestor(roster, *ours)->version));
}

}  // namespace tallyrun::node
