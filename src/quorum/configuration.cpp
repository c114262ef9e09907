#include "quorum/configuration.h"

#include "quorum/counting.h"

namespace tallyrun::quorum {

Configuration Configuration::of(const ledger::Roster& roster) {
  const std::vector<MemberId> voters = roster.voters();
  return {roster.network, voters, roster.commit_quorum()};
}

std::size_t Configuration::weak_quorum() const {
  return std::min(voters.size(), std::max<std::size_t>(2, hostile_max(voters.size()) + 1));
}

ledger::Digest Configuration::digest() const {
  ledger::Hasher hasher{"tallyrun configuration v1", network};
  hasher.fixed(static_cast<std::uint32_t>(quorum));
  for (const MemberId voter : voters) hasher.fixed(static_cast<std::uint32_t>(voter));
  return hasher.finish();
}

}  // namespace tallyrun::quorum
