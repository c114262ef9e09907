#include "ledger/keepers.h"

#include "base/random.h"

namespace tallyrun::ledger {

std::vector<MemberId> rank_keepers(const Roster& roster, MemberId origin, std::size_t count) {
  const std::uint64_t stream =
      Random{Reader{roster.network}.fixed<std::uint64_t>() + index_of(origin)}.next();
  std::vector<std::pair<std::uint64_t, MemberId>> scored;
  for (const Member& member : roster.members) {
    if (member.id == origin) {
      scored.emplace_back(0, origin);
    } else if (!member.suspended && !member.leaving) {
      scored.emplace_back(Random{stream + index_of(member.id)}.next() | 1, member.id);
    }
  }
  std::vector<MemberId> ranked(std::min(count, scored.size()));
  std::ranges::partial_sort(scored, scored.begin() + std::ssize(ranked));
  for (std::size_t rank = 0; rank < ranked.size(); ++rank) ranked[rank] = scored[rank].second;
  return ranked;
}

}  // namespace tallyrun::ledger
