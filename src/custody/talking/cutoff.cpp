#include "custody/talking/cutoff.h"

namespace tallyrun::custody {
namespace {

// Whether every key is still listed, and the retired ones have only been added to.
bool only_retires(const ledger::Member& before, const ledger::Member& after) {
  const auto &was = before.retired_keys, &is = after.retired_keys;
  constexpr auto kKey = &ledger::RetiredKey::key;
  return std::ranges::mismatch(was, is, {}, kKey, kKey).in1 == was.end() &&
         std::ranges::all_of(before.keys, [&](const ledger::PublicKey& key) { return after.has_had(key); });
}

// The versions in which the member's keys were forgotten or rearranged, which only an edit by hand does.
std::vector<std::uint64_t> edits_of_keys(const ledger::Roster& roster, MemberId member) {
  std::vector<std::uint64_t> versions;
  for (const ledger::Roster* step = &roster; step->parent.roster; step = step->parent.roster.get()) {
    const ledger::Member* before = step->parent.roster->find_present_or_former(member);
    if (before == nullptr) break;
    if (!only_retires(*before, *step->find_present_or_former(member))) versions.push_back(step->version);
  }
  return versions;
}

// A withdrawal under one key may take back a cutoff under another. So all that an origin has said lapses
// together, when any of its keys is retired or forgotten, and no later roster brings it back.
ledger::Hasher begin_statement(std::string_view kind, const ledger::Roster& roster, MemberId origin) {
  ledger::Hasher hasher{kind, roster.network};
  hasher.fixed(static_cast<std::uint32_t>(origin));
  for (const ledger::RetiredKey& retired : roster.find_present_or_former(origin)->retired_keys)
    hasher.bytes(retired.key);
  for (const std::uint64_t version : edits_of_keys(roster, origin)) hasher.fixed(version);
  return hasher;
}

}  // namespace

bool has_given_up_keys(const ledger::Roster& roster, MemberId origin) {
  const ledger::Member* member = roster.find_present_or_former(origin);
  return member != nullptr && !(member->retired_keys.empty() && edits_of_keys(roster, origin).empty());
}

ledger::Digest Cutoff::digest(const ledger::Roster& roster, MemberId origin) const {
  return begin_statement("tallyrun cutoff v1", roster, origin)
      .fixed(incarnation)
      .fixed(height)
      .fixed(roster_version)
      .finish();
}

ledger::Digest Cutoff::digest_to_countersign(const ledger::Roster& roster, MemberId origin) const {
  ledger::Hasher hasher{"tallyrun countersignature v1", roster.network};
  hasher.bytes(digest(roster, origin)).bytes(signature);
  for (const ledger::Roster* step : roster.chain()) {
    if (step->skips_versions()) hasher.fixed(step->version);
  }
  return hasher.finish();
}

ledger::Digest Withdrawal::digest(const ledger::Roster& roster, MemberId origin) const {
  return begin_statement("tallyrun withdrawal v1", roster, origin).fixed(through).finish();
}

bool Cutoffs::exclude(ledger::Incarnation author, std::uint64_t height) const {
  return std::ranges::any_of(is_final,
                             [&](const auto& entry) { return entry.first.excludes(author, height); });
}

std::optional<std::uint64_t> Cutoffs::void_after(ledger::Incarnation author, std::uint64_t height) const {
  std::optional<std::uint64_t> lowest;
  for (const auto& [cutoff, final] : is_final) {
    if (final && cutoff.excludes(author, height)) lowest = std::min(lowest.value_or(height), cutoff.height);
  }
  return lowest;
}

std::optional<std::vector<MemberId>> Cutoff::parties(const ledger::Roster& roster) const {
  const ledger::Roster* named = &roster;
  while (named != nullptr && named->version > roster_version && !named->skips_versions())
    named = named->parent.roster.get();
  if (named == nullptr || named->version != roster_version) return std::nullopt;
  std::vector<MemberId> members;
  for (const ledger::Member& member : named->members) {
    if (roster.find(member.id) != nullptr) members.push_back(member.id);
  }
  return members;
}

bool Certificate::is_valid(const ledger::Roster& roster, MemberId origin) const {
  const std::optional<std::vector<MemberId>> members = cutoff.parties(roster);
  if (!members) return false;
  const ledger::Digest digest = cutoff.digest_to_countersign(roster, origin);
  const auto has_signed = [&](MemberId member) {
    const auto found = countersignatures.find(member);
    return found != countersignatures.end() && ledger::verify(roster.keys_of(member), digest, found->second);
  };
  const std::vector<MemberId> voters = roster.voters();
  std::size_t votes = 0;
  for (const MemberId member : *members) {
    if (member != origin && !has_signed(member)) return false;
    votes += std::ranges::count(voters, member);
  }
  return votes >= std::min(roster.weak_quorum(), roster.members.size());
}

}  // namespace tallyrun::custody
