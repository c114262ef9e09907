#include "ledger/keepers.h"

#include <gtest/gtest.h>

namespace tallyrun::ledger {
namespace {

Roster roster_of(std::size_t members) {
  Roster roster{.network = {7}};
  while (roster.members.size() < members) roster.members.push_back({.id = member_at(roster.members.size())});
  return roster;
}

TEST(Keepers, BeginWithTheOriginAndShareTheStreamsAmongAll) {
  const Roster roster = roster_of(1000);
  std::map<MemberId, int> streams_kept;
  for (const Member& origin : roster.members) {
    const std::vector<MemberId> keepers = rank_keepers(roster, origin.id, 4);
    EXPECT_EQ(keepers.front(), origin.id);
    EXPECT_EQ(std::set(keepers.begin(), keepers.end()).size(), 4);
    for (const MemberId keeper : keepers) EXPECT_LE(++streams_kept[keeper], 14);
  }
}

TEST(Keepers, StayInTheirOrderWhenOneIsSuspendedOrRemoved) {
  Roster roster = roster_of(12);
  std::vector<MemberId> expected = rank_keepers(roster, member_at(11), 12);
  roster.members[index_of(expected[2])].suspended = true;
  roster.members.pop_back();
  expected.erase(expected.begin() + 2);
  expected.erase(expected.begin());
  EXPECT_EQ(rank_keepers(roster, member_at(11), 12), expected);
}

}  // namespace
}  // namespace tallyrun::ledger
