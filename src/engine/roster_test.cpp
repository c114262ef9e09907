#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class RosterChange : public testing::Test {
 protected:
  void SetUp() override { network.start_all(); }

  std::shared_ptr<const ledger::Roster> signed_next(std::size_t operator_number = 0) {
    ++next.version;
    next.sign(test_key(operator_number, kOperatorKey));
    return std::make_shared<const ledger::Roster>(next);
  }
  void apply_at(std::size_t node, const Members& then_known_to) {
    ASSERT_TRUE(network[node].set_roster(signed_next(), network.now).ok());
    for (const std::size_t member : then_known_to) {
      ASSERT_TRUE(network.run_until([&] { return *network[member].roster() == next; }));
    }
  }

  TestNetwork network{3};
  ledger::Roster next = *network.roster;
};

TEST_F(RosterChange, SpreadsInManyLettersAlsoToAMemberThatWasAwayAndIsStored) {
  for (std::uint8_t id = 1; id < 250; ++id) {
    next.members[0].producers.push_back(
        {ledger::ProducerId{id}, "p" + std::to_string(id), test_key(id, 9).public_key(), 2});
  }
  network.kill(2);
  apply_at(0, {1});
  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return *network[2].roster() == next; }));
  network.kill(2);
  network.start(2);
  EXPECT_EQ(*network[2].roster(), next);
}

TEST_F(RosterChange, NeedsTheOperatorsSignature) {
  EXPECT_FALSE(network[0].set_roster(signed_next(/*operator_number=*/1), network.now).ok());
}

TEST_F(RosterChange, ToAnotherOperatorTakesEachMembersOwnFileAndARestart) {
  apply_at(0, {1, 2});
  const ledger::Roster under_the_old = next;
  network.roster = signed_next(/*operator_number=*/1);
  for (std::size_t member = 0; member < 3; ++member) {
    EXPECT_EQ(*network[member].roster(), under_the_old);
    network.kill(member);
    network.start(member);
    ASSERT_TRUE(network.run_until_serving(member));
    network.save(member, 1, "a");
    EXPECT_TRUE(network.run_until_read({0, 1, 2}, member, {"a"}));
  }
  EXPECT_FALSE(network[0].set_roster(signed_next(/*operator_number=*/0), network.now).ok());
  EXPECT_TRUE(network[0].set_roster(signed_next(/*operator_number=*/1), network.now).ok());
}

TEST_F(RosterChange, ANewMemberReadsAndIsRead) {
  network.save(0, 1, "a");
  next.members.push_back(test_member(3));
  apply_at(0, {1, 2});
  network.roster = network[0].roster();
  network.add_node();
  network.start(3);
  ASSERT_TRUE(network.run_until_serving(3));
  network.save(3, 1, "b");
  EXPECT_TRUE(network.run_until_read({3}, 0, {"a"}));
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 3, {"b"}));
}

TEST_F(RosterChange, ARemovedMemberIsNoLongerWaitedFor) {
  network.kill(2);
  network.wipe(0);
  network.start(0);
  network.run(10s);
  next.former_members.push_back(next.members.back());
  next.members.pop_back();
  apply_at(1, {0});
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(RosterChange, BlocksOfAnOldAndANewKeyAreBothAccepted) {
  network.kill(2);
  network.save(0, 1, "a");
  network[0].add_key(test_key(0, kNextKey), network.now);
  next.members[0].keys.insert(next.members[0].keys.begin(), test_key(0, kNextKey).public_key());
  apply_at(0, {});
  network.save(0, 2, "b");
  network.start(2);
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a", "b"}));
}

TEST_F(RosterChange, ARevokedProducerStillGetsItsOldReceipts) {
  const ledger::Receipt receipt = network.save(0, 1, "a");
  next.members[0].producers[0].revoked_in = 2;
  apply_at(1, {0});
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), custody::Reason::kUnknownProducer);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
}

}  // namespace
}  // namespace tallyrun::engine
