// m4 ends its stream with another block for each member. The governors remove it, and order that erased.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

using ClosedJunk = HostileOrigin;

TEST_F(ClosedJunk, IsErasedWhicheverLastBlockANodeHoldsOnceItsConsumersHavePassed) {
  begin(1h);
  commit(3, 1);
  const History common = extend({}, {"junk"}), named = extend(common, {"to m0"});
  hand({0}, named);
  hand({1}, extend(common, {"to m1"}));
  hand({2}, extend(common, {std::string(1000, 'x')}));
  hand({3}, extend(common, {"-"}));
  expect_fork_reported();

  network.kill(4);
  ledger::Roster next = *network.roster;
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  next.former_members[0].end = {named.tip, /*trimmed=*/true};
  ASSERT_TRUE(network[0].set_roster(network.enact(next), network.now).ok());
  for (const std::size_t member : {0, 1, 2}) EXPECT_TRUE(network.run_until_trimmed(member, 4, 3)) << member;
  network.run(30s);
  EXPECT_EQ(stream_at(3).first_sequence, 1);
  commit(3, 3);
  EXPECT_TRUE(network.run_until_trimmed(3, 4, 3));
}

}  // namespace
}  // namespace tallyrun::engine
