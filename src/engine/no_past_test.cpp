// An empty disk that was never formatted, and nobody who could say what was on it.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::State;
using testing::HasSubstr;

void expect_to_wait(TestNetwork& network) {
  network.run(30s);
  EXPECT_EQ(network.state(0), State::kRecovering);
  EXPECT_THAT(network.status(0).detail, HasSubstr("`tallyrun declare-current`"));
}

std::shared_ptr<const ledger::Roster> with_newcomer(TestNetwork& network) {
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(next.members.size()));
  next.fit_voters();
  network.add_node();
  return network.enact(next);
}

TEST(NoPast, MembersThatHaveAllLostTheirDisksBeginAgainOnlyWhenEachIsTold) {
  TestNetwork network{2};
  network.start_all();
  network.save(0, 1, "a");
  for (const std::size_t index : {0, 1}) network.wipe(index);
  for (const std::size_t index : {0, 1}) network.start(index);
  expect_to_wait(network);
  ASSERT_TRUE(network[1].declare_current(network.now).ok());
  ASSERT_TRUE(network.run_until_serving(1));
  expect_to_wait(network);
  ASSERT_TRUE(network[0].declare_current(network.now).ok());
  EXPECT_EQ(network.save(0, 2, "b").sequence, 1);
}

TEST(NoPast, ANewcomerCannotSayThatAnOlderMemberHasNone) {
  TestNetwork network{1};
  network.start_all();
  network.save(0, 1, "a");
  network.wipe(0);
  network.roster = with_newcomer(network);
  for (const std::size_t index : {0, 1}) network.start(index);
  expect_to_wait(network);
}

TEST(NoPast, AFounderWhoseRosterListsOnlyItselfWaitsForTheNewest) {
  TestNetwork network{1};
  network.start_all();
  const auto first = std::exchange(network.roster, with_newcomer(network));
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.start(1);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  network.kill(1);

  const auto newest = std::exchange(network.roster, first);
  network.wipe(0);
  network.start(0);
  expect_to_wait(network);
  network.start(1);
  ASSERT_TRUE(network[0].set_roster(newest, network.now).ok());
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// It was alone when the backup was taken, and m1 has joined since.
class RestoredFounder : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
    const auto backup = network.node(0).disk.snapshot();
    const auto first = std::exchange(network.roster, with_newcomer(network));
    ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
    network.start(1);
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
    newest = std::exchange(network.roster, first);
    network.rewind(0, *backup);
  }
  // As when m1 calls.
  void expect_to_go_on_with_the_newest_roster() {
    ASSERT_TRUE(network[0].set_roster(newest, network.now).ok());
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_EQ(network.save(0, 3, "b").sequence, 2);
  }

  TestNetwork network{1};
  std::shared_ptr<const ledger::Roster> newest;
};

TEST_F(RestoredFounder, ThatKnowsItsDiskToBeOldDoesNotGoOnAlone) {
  for (int starts = 0; starts < 2; ++starts) {
    network.kill(0);
    network.start(0);
    expect_to_wait(network);
  }
  expect_to_go_on_with_the_newest_roster();
}

TEST_F(RestoredFounder, WithoutAMarkDoesNotGoOnAloneThoughNobodyCalls) {
  network.node(0).slate.clear();
  for (int starts = 0; starts < 2; ++starts) {
    network.kill(0);
    network.start(0);
    network.run(30s);
    ASSERT_TRUE(network.refusal(0, network.batch(0, 2, "alone")));
  }
  expect_to_go_on_with_the_newest_roster();
}

TEST(AnOnlyVoter, ThatHasRebootedIsReadAtOnceAndSavesOnItsOperatorsWord) {
  TestNetwork network{1};
  network.start_all();
  network.save(0, 1, "a");
  network.lose_power(0);
  network.start(0);
  network.run(30s);
  EXPECT_EQ(network.read_committed(0, 0), Payloads{"a"});
  EXPECT_THAT(network.status(0).detail, HasSubstr("`tallyrun declare-current`"));
  ASSERT_TRUE(network[0].declare_current(network.now).ok());
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
  network.kill(0);
  network.start(0);
  EXPECT_TRUE(network.run_until_serving(0));
}

}  // namespace
}  // namespace tallyrun::engine
