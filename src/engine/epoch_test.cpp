// One kind of start: a quorum is enough, whatever has happened to the disk, and nothing less is.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::State;
using testing::HasSubstr;

enum class Fault { kCrash, kPowerLoss, kBackup, kEmptyDisk };

// Of seven members, two are dead. The flag says that m0 is an eighth, which does not vote.
class BesideTheDead : public testing::TestWithParam<std::tuple<Fault, bool>> {};

INSTANTIATE_TEST_SUITE_P(Faults, BesideTheDead,
                         testing::Combine(testing::Values(Fault::kCrash, Fault::kPowerLoss, Fault::kBackup,
                                                          Fault::kEmptyDisk),
                                          testing::Bool()));

TEST_P(BesideTheDead, AnOriginSavesAgainWithinSecondsAndNoBatchMoves) {
  const auto [fault, is_outsider] = GetParam();
  TestNetwork network{is_outsider ? 8U : 7U};
  ledger::Roster first = *network.roster;
  first.members[0].voter = !is_outsider;
  network.found(first);
  network.start_all();
  for (const std::size_t index : {5, 6}) network.kill(index);
  const auto backup = network.node(0).disk.snapshot();
  const ledger::Receipt receipt = network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.isolate({0, 4});
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_held(4, 0, 3));

  fault == Fault::kCrash ? network.kill(0) : network.lose_power(0);
  if (fault == Fault::kBackup) network.rewind(0, *backup);
  if (fault == Fault::kEmptyDisk) network.wipe(0);
  network.heal();
  network.start(0);
  network.run(3s);
  ASSERT_EQ(network.state(0), State::kServing);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
  EXPECT_GT(network.save(0, 3, "c").incarnation, receipt.incarnation);
  EXPECT_TRUE(network.run_until_committed({0, 1, 4}, 0, {"a", "b", "c"}));
}

// Among five, all but m1 have committed a batch. m0 has a copy of its disk from before that.
class ACommittedBatch : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.run(2s);
    network.isolate({1});
    backup = network.node(0).disk.snapshot();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({2}, 0, {"a"}));
    network.lose_power(0);
  }
  void expect_it_to_stand_once_back(std::size_t holder) {
    EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), custody::Reason::kRecovering);
    network.start(holder);
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
    EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 0, {"a", "b"}));
  }

  TestNetwork network{5};
  std::shared_ptr<const store::MemoryFileSystem::Image> backup;
};

TEST_F(ACommittedBatch, OutlastsItsOriginsDiskAndTheRemovalOfAbsentHolders) {
  for (const std::size_t holder : {2, 3, 4}) network.kill(holder);
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  for (int removals = 0; removals < 2; ++removals) {
    ledger::Roster next = *network.roster;
    next.former_members.insert(next.former_members.begin(), next.members.back());
    next.members.pop_back();
    next.fit_voters();
    ASSERT_EQ(network[1].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
    network.run(15s);
  }
  expect_it_to_stand_once_back(2);
}

TEST_F(ACommittedBatch, OutlastsASnapshotOfItsOriginBesideLostReplicas) {
  network.kill(4);
  for (const std::size_t holder : {2, 3}) network.wipe_replicas(holder);
  network.rewind(0, *backup);
  network.run(1s);
  network.heal();
  for (const std::size_t index : {0, 2, 3}) network.start(index);
  network.run(30s);
  EXPECT_THAT(network.status(0).waiting_for, testing::ElementsAre(member_at(4)));
  EXPECT_THAT(network[3].declare_current(network.now).ToString(), HasSubstr("empty or old"));
  expect_it_to_stand_once_back(4);
}

TEST_F(ACommittedBatch, OutlastsAFalseDeclarationBesideOneHoldersLostReplicas) {
  network.kill(4);
  network.kill(2);
  network.wipe_replicas(3);
  network.rewind(0, *backup);
  network.run(1s);
  network.heal();
  for (const std::size_t index : {0, 3}) network.start(index);
  network.run(10s);
  ASSERT_EQ(network[0].declare_current(network.now), absl::OkStatus());
  network.run(20s);
  expect_it_to_stand_once_back(2);
}

TEST(AWipedNode, AdvisesNoRemovalOfVotersThatMayBeGoingOnWithoutIt) {
  TestNetwork network{4};
  network.start_all();
  network.wipe(0);
  network.isolate({0});
  network.start(0);
  network.run(30s);
  EXPECT_THAT(network.status(0).detail, HasSubstr("may be going on without this node"));
  EXPECT_THAT(network.status(0).detail, testing::Not(HasSubstr("remove")));
}

TEST(Declaration, IsNotAdvisedWhereItWouldBeRefused) {
  TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "a");
  network.run(2s);
  // It catches up on its own stream, and on no other.
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !carries_chunk(datagram);
  };
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(2s);
  network.kill(2);
  network.kill(3);
  network.lose_power(0);
  network.start(0);
  ASSERT_FALSE(network.run_until_serving(0));
  ASSERT_TRUE(absl::IsFailedPrecondition(network[0].declare_current(network.now)));
  EXPECT_THAT(network.status(0).detail, testing::Not(HasSubstr("declare-current")));
}

TEST(Declaration, LetsOneOfThreeGoOnAfterARebootWhileAnotherIsDown) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  EXPECT_TRUE(absl::IsFailedPrecondition(network[0].declare_current(network.now)));
  network.kill(2);
  network.lose_power(0);
  network.start(0);
  EXPECT_FALSE(network.run_until_serving(0));
  EXPECT_THAT(network.status(0).detail, HasSubstr("`tallyrun declare-current`"));
  ASSERT_EQ(network[0].declare_current(network.now), absl::OkStatus());
  network.save(0, 1, "a");
  EXPECT_TRUE(network.run_until_committed({0, 1}, 0, {"a"}));
}

TEST(Lease, NeedsAQuorumOfTheVotersAndNobodyElse) {
  TestNetwork network{9};
  ledger::Roster first = *network.roster;
  for (ledger::Member& member : first.members) member.voter = index_of(member.id) < 4;
  network.found(first);
  network.start_all();
  for (std::size_t index = 3; index < 8; ++index) network.kill(index);
  network.run(30s);
  network.save(8, 1, "a");
  EXPECT_TRUE(network.run_until_committed({0}, 8, {"a"}));
  for (std::size_t index = 4; index < 8; ++index) network.start(index);
  network.kill(2);
  network.run(30s);
  EXPECT_EQ(network.refusal(8, network.batch(8, 2, "b")), custody::Reason::kNoMajority);
}

}  // namespace
}  // namespace tallyrun::engine
