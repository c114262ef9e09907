#include "sim/fault/adversary/conspiracy.h"

namespace tallyrun::sim::fault {

// In every roster, old or new, most members must be honest and alive.
bool can_bear(World& world, const std::set<MemberId>& liars, const std::set<MemberId>& gone) {
  std::size_t lost = 0, hostile = 0, left = world.setup.founders;
  bool has_liar = false;
  for (const Machine& machine : world.machines) {
    const MemberId id = machine.id();
    const Record& record = world.oracle.record(id);
    const bool lies = liars.contains(id) || record.has_lied;
    const bool dismissed = index_of(id) < world.setup.founders && !world.registry.is_member(id);
    lost += lies || dismissed || gone.contains(id) || record.dead ? 1 : 0;
    hostile += lies || record.hostile ? 1 : 0;
    left -= dismissed || gone.contains(id) ? 1 : 0;
    has_liar |= lies;
  }
  return 2 * lost < world.setup.founders && (!has_liar || 3 * hostile < left);
}

std::vector<MemberId> recruit(World& world, Dice& dice) {
  std::set<MemberId> liars = world.saboteur.members();
  const std::vector<MemberId> members = world.members();
  for (std::size_t tries = dice.chance(0.7) ? members.size() : 1; tries > 0; --tries) {
    std::set<MemberId> more = liars;
    more.insert(dice.pick(members));
    if (can_bear(world, more)) liars = more;
  }
  if (!can_bear(world, liars)) return {};
  return {liars.begin(), liars.end()};
}

void conspire(World& world, const std::vector<MemberId>& members, Dice& dice) {
  // With the part of all conspiracies that have each.
  constexpr std::array<std::pair<Vice, double>, 12> kVices{{
      {Vice::kLies, 0.6},
      {Vice::kInvents, 0.3},
      {Vice::kForgesBlocks, 0.35},
      {Vice::kForgesCheckpoints, 0.35},
      {Vice::kForgesRosters, 0.1},
      {Vice::kRepairsUnasked, 0.1},
      {Vice::kHoards, 0.05},
      {Vice::kAlters, 0.05},
      {Vice::kWithholds, 0.05},
      {Vice::kReplays, 0.05},
      {Vice::kFloods, 0.03},
      {Vice::kBoasts, 0.05},
  }};
  for (const auto& [vice, share] : kVices) {
    if (!dice.chance(share)) continue;
    const double zeal = dice.chance(0.7) ? 1 : dice.spread(0.05, 1);
    for (const MemberId member : members) world.saboteur.corrupt(member, vice, zeal);
  }
}

}  // namespace tallyrun::sim::fault
