#include "sim/fault/adversary/conspiracy.h"

namespace tallyrun::sim::fault {

// Most members must be honest and alive, and once one lies, fewer than a third hostile. A roster that some
// member holds, or has yet to pass, must have too few of them to sign a floor.
bool can_bear(World& world, const std::set<MemberId>& liars, const std::set<MemberId>& gone) {
  const auto lies = [&](MemberId id) { return liars.contains(id) || world.oracle.record(id).has_lied; };
  const auto is_hostile = [&](MemberId id) { return lies(id) || world.oracle.record(id).hostile; };
  const auto is_lost = [&](MemberId id) {
    return lies(id) || gone.contains(id) || world.oracle.record(id).dead || !world.registry.is_member(id);
  };
  const auto count = [](const auto& members, const auto& predicate) {
    return std::ranges::count_if(members, [&](const ledger::Member& member) { return predicate(member.id); });
  };
  const ledger::Roster& newest = *world.registry.roster();
  const std::ptrdiff_t everybody = std::ssize(newest.members) + std::ssize(newest.former_members);
  if (2 * (count(newest.members, is_lost) + std::ssize(newest.former_members)) >= everybody) return false;
  if (count(newest.members, lies) + count(newest.former_members, lies) == 0) return true;
  const std::ptrdiff_t hostile = count(newest.members, is_hostile) + count(newest.former_members, is_hostile);
  std::uint64_t oldest = newest.version;
  for (const MemberId member : world.members())
    oldest = std::min(oldest, world.machine(member).roster()->version);
  return 3 * hostile < std::ssize(newest.members) - std::ssize(gone) &&
         std::ranges::all_of(world.registry.issued(), [&](const ledger::Roster* roster) {
           // Until the voters have committed its successor, newcomers make up for no liar.
           if (roster->version >= world.registry.enacted()->version &&
               3 * count(roster->members, is_hostile) >= std::ssize(roster->members))
             return false;
           return roster->version < oldest ||
                  std::cmp_less(count(roster->members, is_hostile), roster->weak_quorum());
         });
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
  constexpr std::array<std::pair<Vice, double>, 18> kVices{{
      {Vice::kLies, 0.6},
      {Vice::kInvents, 0.3},
      {Vice::kForgesBlocks, 0.35},
      {Vice::kForgesSignatures, 0.2},
      {Vice::kKeepsBlocksBack, 0.15},
      {Vice::kNeverSettles, 0.15},
      {Vice::kDredgesUp, 0.2},
      {Vice::kVouches, 0.1},
      {Vice::kForgesFloors, 0.35},
      {Vice::kForgesRosters, 0.1},
      {Vice::kUsesRetiredKeys, 0.3},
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
