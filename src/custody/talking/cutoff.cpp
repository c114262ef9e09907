#include "custody/talking/cutoff.h"

namespace tallyrun::custody {

ledger::Digest Cutoff::digest(const ledger::NetworkId& network, MemberId origin) const {
  return ledger::Hasher{"tallyrun cutoff v1", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(incarnation)
      .fixed(height)
      .fixed(roster_version)
      .finish();
}

ledger::Digest Cutoff::digest_to_countersign(const ledger::NetworkId& network, MemberId origin) const {
  return ledger::Hasher{"tallyrun countersignature v1", network}
      .bytes(digest(network, origin))
      .bytes(signature)
      .finish();
}

ledger::Digest Withdrawal::digest(const ledger::NetworkId& network, MemberId origin) const {
  return ledger::Hasher{"tallyrun withdrawal v1", network}
      .fixed(static_cast<std::uint32_t>(origin))
      .fixed(through)
      .finish();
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

bool Certificate::is_valid(const ledger::Roster& roster, MemberId origin) const {
  const ledger::Roster* named = &roster;
  while (named != nullptr && named->version != cutoff.roster_version) named = named->parent.roster.get();
  if (named == nullptr) return false;

  const ledger::Digest digest = cutoff.digest_to_countersign(roster.network, origin);
  const std::vector<MemberId> voters = roster.voters();
  std::size_t votes = 0;
  for (const ledger::Member& member : named->members) {
    if (roster.find(member.id) == nullptr) continue;
    const auto found = countersignatures.find(member.id);
    if (member.id != origin && (found == countersignatures.end() ||
                                !ledger::verify(roster.keys_of(member.id), digest, found->second)))
      return false;
    votes += std::ranges::count(voters, member.id);
  }
  return votes >= std::min(roster.weak_quorum(), roster.members.size());
}

}  // namespace tallyrun::custody
