#include "custody/talking/cutoff.h"

namespace tallyrun::custody {
namespace {

// A withdrawal under one key may take back a cutoff under another. So all that an origin has said lapses
// together, when any of its keys is retired.
ledger::Hasher begin_statement(std::string_view kind, const ledger::Roster& roster, MemberId origin) {
  ledger::Hasher hasher{kind, roster.network};
  hasher.fixed(static_cast<std::uint32_t>(origin));
  for (const ledger::RetiredKey& retired : roster.find_present_or_former(origin)->retired_keys)
    hasher.bytes(retired.key);
  return hasher;
}

}  // namespace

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
