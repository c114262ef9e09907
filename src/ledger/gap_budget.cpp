#include "ledger/gap_budget.h"

#include <fmt/format.h>

#include <bit>

namespace tallyrun::ledger {
namespace {

// A gap takes at most 20 bytes in each of a node's dozen copies. So a hostile third of the members can take
// some 20 MB, which the least memory limit has to spare (journal/bug-large-checkpoints.md).
constexpr std::uint64_t kGapsOfAllMembers = 1 << 18;
// However many members there are, each can have two producers that forget nothing early.
constexpr std::uint64_t kGapsOfAMemberMin = 2 * SavedNumbers::kRunsMax;

}  // namespace

// The default falls only when the network has doubled, since every origin must then name the new version.
std::uint64_t gap_budget(const Roster& roster) {
  if (roster.feature_level < kLevelOfGapBudget) return kNoGapBudget;
  if (roster.gaps_max > 0) return roster.gaps_max;
  const std::size_t streams = roster.members.size() + roster.former_members.size();
  return std::max(kGapsOfAllMembers / std::bit_ceil(streams), kGapsOfAMemberMin);
}

std::uint64_t version_of_gap_budget(const Roster& roster) {
  const std::uint64_t budget = gap_budget(roster);
  if (budget == kNoGapBudget) return 0;
  const Roster* step = &roster;
  while (step->parent.roster && gap_budget(*step->parent.roster) == budget) step = step->parent.roster.get();
  return step->version;
}

// A block without batches changes no numbers, so a checkpoint before it has the same.
BlockFlaw check_gap_budget(const BlockHeader& header, const SavedNumbers& numbers, const Roster& roster) {
  if (header.runs_kept == 0 && (header.batch_count == 0 || numbers.gaps() == 0)) return std::nullopt;
  const Roster* named = &roster;
  while (named->parent.roster && named->version > header.terms.roster_version)
    named = named->parent.roster.get();
  const std::uint64_t budget = gap_budget(*named);
  if (header.runs_kept > 0 && (header.batch_count == 0 || budget == kNoGapBudget))
    return fmt::format("block {} forgets numbers, which it may not", header.height);
  if (numbers.gaps() <= budget) return std::nullopt;
  return fmt::format("block {} keeps {} gaps in its producers' numbers, and roster {} allows {}",
                     header.height, numbers.gaps(), named->version, budget);
}

std::size_t numbers_bytes_max(const Roster& roster, MemberId origin, std::uint64_t from_version) {
  std::size_t most = 0;
  for (const Roster* step = &roster; step != nullptr; step = step->parent.roster.get()) {
    const Member* const member = step->find_present_or_former(origin);
    if (member == nullptr) break;
    most = std::max(most, SavedNumbers::bytes_max(member->producers.size(), gap_budget(*step)));
    if (step->version <= from_version) break;
  }
  return most;
}

}  // namespace tallyrun::ledger
