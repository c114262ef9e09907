// When a start may go on without a member, and when that member may hold what the disk lacks.
#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::State;
using testing::ElementsAre;
using testing::HasSubstr;
using Image = std::shared_ptr<const store::MemoryFileSystem::Image>;

void add_member(TestNetwork& network, std::size_t newcomer, std::size_t at) {
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(newcomer));
  next.fit_voters();
  ASSERT_TRUE(network[at].set_roster(network.roster = network.enact(next), network.now).ok());
  network.add_node();
  network.start(newcomer);
}

// m0 must not save while m1 is away, and must go on after m1's batch once m1 is back.
void expect_wait_for_the_holder(TestNetwork& network) {
  const Reply reply = network.offer(0, network.batch(0, 2, "b"), 100s);
  network.run(30s);
  EXPECT_FALSE(reply->has_value());
  EXPECT_THAT(network.status(0).waiting_for, testing::Contains(member_at(1)));
  network.start(1);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b"}));
}

// Among three. m2 is down from when the copy of m0's disk is made, and a batch is held by m0 and m1. Then m1
// goes down, and m2 comes back.
class OldCopy : public testing::Test {
 protected:
  Image copy() {
    network.kill(2);
    return network.node(0).disk.snapshot();
  }
  void save_and_swap_peers() {
    network.run(20s);
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
    for (const std::size_t index : {0, 1}) network.kill(index);
    network.start(2);
  }
  void restore(const Image& image) {
    network.rewind(0, *image);
    network.start(0);
  }
  // So that only the peers can tell.
  void boot_and_restore(const Image& image) {
    network.node(0).slate.clear();
    restore(image);
  }

  TestNetwork network{3};
};

TEST_F(OldCopy, OfARunningNodeWaitsForTheHolder) {
  network.start_all();
  const Image image = copy();
  save_and_swap_peers();
  restore(image);
  expect_wait_for_the_holder(network);
}

TEST_F(OldCopy, OfAStoppedNodeWaitsForTheHolder) {
  network.start_all();
  network.stop(0);
  const Image image = copy();
  network.start(0);
  save_and_swap_peers();
  boot_and_restore(image);
  expect_wait_for_the_holder(network);
}

TEST_F(OldCopy, OfAStoppedNodeGainsNothingByCrashingOrStoppingAgain) {
  network.start_all();
  network.stop(0);
  const Image image = copy();
  network.start(0);
  save_and_swap_peers();
  boot_and_restore(image);
  for (const auto end : {&TestNetwork::kill, &TestNetwork::stop, &TestNetwork::kill}) {
    network.run(10s);
    (network.*end)(0);
    network.start(0);
  }
  expect_wait_for_the_holder(network);
}

TEST_F(OldCopy, OfAFormattedDiskWaitsForTheHolder) {
  const Image image = copy();
  for (const std::size_t index : {0, 1}) network.start(index);
  for (const std::size_t index : {0, 1}) ASSERT_TRUE(network[index].declare_current(network.now).ok());
  save_and_swap_peers();
  boot_and_restore(image);
  expect_wait_for_the_holder(network);
}

// The first machine keeps its disk and its mark. m2 hears the start on the second, and nothing more.
TEST_F(OldCopy, WithItsMarkWaitsIfTheNodeHasRunOnAnotherMachine) {
  network.start_all();
  network.kill(0);
  const Image image = network.node(0).disk.snapshot();
  const Bytes mark = std::exchange(network.node(0).slate, {});
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return network[0].high_water({}).ok(); }));
  network.kill(2);
  save_and_swap_peers();
  network.node(0).slate = mark;
  restore(image);
  expect_wait_for_the_holder(network);
}

// m2 has not heard of the later start.
TEST_F(OldCopy, OfAStoppedNodeIsGivenAwayByTheMarkOfALaterStart) {
  network.start_all();
  network.kill(1);
  network.run(10s);
  network.stop(0);
  const Image image = copy();
  for (const std::size_t index : {0, 1}) network.start(index);
  save_and_swap_peers();
  restore(image);
  expect_wait_for_the_holder(network);
}

// The start after the stop went on without m1, which cannot know of it.
TEST_F(OldCopy, OfAStoppedNodeWaitsAfterABootThoughItsOnlyPeerKnowsNoBetter) {
  network.start_all();
  network.kill(2);
  network.run(10s);
  network.stop(0);
  const auto backup = network.node(0).disk.snapshot();
  network.kill(1);
  for (const std::size_t index : {0, 2}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({2}, 0, {"a"}));
  network.kill(2);
  network.rewind(0, *backup);
  network.node(0).slate.clear();
  for (const std::size_t index : {0, 1}) network.start(index);
  EXPECT_FALSE(network.run_until_serving(0));
  EXPECT_THAT(network.status(0).waiting_for, ElementsAre(member_at(2)));
  network.start(2);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// None of them has heard m0, whose only peer was m1.
TEST(Newcomers, AreNoWitnessesOfAnOldDisk) {
  TestNetwork network{2};
  network.start_all();
  const Image image = network.node(0).disk.snapshot();
  network.run(20s);
  network.kill(0);
  for (const std::size_t newcomer : {2, 3}) add_member(network, newcomer, 1);
  network.run(10s);
  network.kill(1);
  network.lose_power(0);
  network.rewind(0, *image);
  network.start(0);
  network.run(30s);
  EXPECT_EQ(network.state(0), State::kStarting);
  EXPECT_THAT(network.status(0).waiting_for, ElementsAre(member_at(1)));
}

// Only m0 knows of m3. On an old disk it would go on without the block.
TEST(Newcomers, ReadNothingWhileOnlyTheOriginKnowsOfThem) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({0, 3});
  network.save(0, 1, "a");
  add_member(network, 3, 0);
  network.run(30s);
  EXPECT_EQ(network.read_committed(3, 0), Payloads{});
  network.heal();
  EXPECT_TRUE(network.run_until_committed({3}, 0, {"a"}));
}

// m0's machine is put back with its memory. A second network, which runs exactly as the first, stays at that
// moment.
class Reverted : public testing::Test {
 protected:
  void SetUp() override {
    for (TestNetwork* each : {&network, &snapshot}) {
      each->start_all();
      each->save(0, 1, "a");
      each->run(2s);
    }
  }
  // The old process, which has been paused since, meets the present peers.
  void revert() {
    network.kill(0);
    network.run(1s);
    for (const std::size_t index : {1, 2}) {
      network.kill(index);
      snapshot.rewind(index, *network.node(index).disk.snapshot());
      snapshot.node(index).slate = network.node(index).slate;
      snapshot.start(index);
    }
    snapshot.run(40s);
  }

  TestNetwork network{3}, snapshot{3};
};

TEST_F(Reverted, ResumesNoConsumerAtACommitThatItsRunWentPast) {
  const auto at = [](ledger::Sequence next) { return ledger::Cursor{{{member_at(0), {next}}}}; };
  std::optional<absl::Status> waiting;
  for (TestNetwork* each : {&network, &snapshot}) {
    ASSERT_TRUE(each->commit(0, "ledger", at(1)).ok());
    ASSERT_TRUE((*each)[0].enrol("ledger", at(1), custody::Scope::kAllStreams, each->now).ok());
  }
  snapshot[0].resume(
      "ledger", {}, [&](const auto& cursor) { waiting = cursor.status(); }, snapshot.now);
  ASSERT_TRUE(network.commit(0, "ledger", at(2)).ok());
  network.run(10s);
  revert();
  EXPECT_TRUE(absl::IsUnavailable(waiting.value())) << *waiting;
  EXPECT_TRUE(absl::IsFailedPrecondition(snapshot.resume(0, "ledger", {{member_at(0)}}).status()));
}

TEST_F(Reverted, RecoversWhatItsRunWentOnToSave) {
  network.save(0, 2, "b");
  network.run(10s);
  revert();
  EXPECT_EQ(snapshot.save(0, 3, "c").sequence, 3);
  EXPECT_TRUE(snapshot.run_until_read({0, 1, 2}, 0, {"a", "b", "c"}));
}

TEST_F(Reverted, RecoversWhatALaterRunHasSaved) {
  network.kill(0);
  network.start(0);
  network.save(0, 2, "b");
  network.run(2s);
  revert();
  EXPECT_EQ(snapshot.save(0, 3, "c").sequence, 3);
  EXPECT_TRUE(snapshot.run_until_read({0, 1, 2}, 0, {"a", "b", "c"}));
}

// The parameter is the size of the network. As many members are away as leave a quorum.
class MinorityAbsent : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    network.run(2s);
  }
  void take_minority_down() {
    for (std::size_t index = network.roster->commit_quorum(); index < GetParam(); ++index) {
      network.kill(index);
      absent.push_back(member_at(index));
    }
  }
  // After a boot among three, one peer cannot show that the other has committed nothing more.
  void expect_to_go_on_once_most_peers_are_there() {
    if (GetParam() == 3) {
      EXPECT_FALSE(network.run_until_serving(0));
      EXPECT_EQ(network.status(0).waiting_for, absent);
      network.start(index_of(absent.front()));
    }
    expect_to_go_on();
  }
  void expect_to_go_on() {
    ASSERT_TRUE(network.run_until_serving(0));
    EXPECT_EQ(network.save(0, 9, "z").sequence, 2);
  }

  TestNetwork network{GetParam()};
  std::vector<MemberId> absent;
};

INSTANTIATE_TEST_SUITE_P(Members, MinorityAbsent, testing::Values(3, 4, 6));

TEST_P(MinorityAbsent, APlannedRebootGoesOnWithMostPeers) {
  take_minority_down();
  network.run(10s);
  network.stop(0);
  network.lose_power(0);
  network.start(0);
  expect_to_go_on_once_most_peers_are_there();
}

TEST_P(MinorityAbsent, APlannedRestartGoesOnThoughTheyLeftMeanwhile) {
  network.stop(0);
  take_minority_down();
  network.start(0);
  expect_to_go_on();
}

TEST_P(MinorityAbsent, AProcessThatCrashesAgainAndAgainGoesOn) {
  take_minority_down();
  for (const Duration life : {0ms, 2ms, 30ms, 200ms, 500ms, 3000ms, 100ms}) {
    network.run(life);
    network.kill(0);
    network.start(0);
  }
  expect_to_go_on();
}

TEST_P(MinorityAbsent, AStartThatIsStoppedLosesNothing) {
  take_minority_down();
  network.run(10s);
  for (int boots = 0; boots < 3; ++boots) {
    network.stop(0);
    network.lose_power(0);
    network.start(0);
    network.run(300ms);
    ASSERT_EQ(network.state(0), State::kStarting);
  }
  expect_to_go_on_once_most_peers_are_there();
}

TEST_P(MinorityAbsent, AfterALossOfPowerItsLastBatchKeepsItsPlace) {
  take_minority_down();
  network.isolate({0});
  network.save(0, 2, "b");
  network.lose_power(0);
  network.run(1s);
  network.heal();
  network.start(0);
  EXPECT_TRUE(network.run_until_read({1, 0}, 0, {"a", "b"}));
  network.save(1, 1, "c");
  EXPECT_TRUE(network.run_until_read({0}, 1, {"c"}));
  if (GetParam() == 3) network.start(2);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 3, "d").sequence, 3);
}

// m4 is dead. The first start of m0 is heard, and the next ones are not.
class CrashLoop : public testing::Test {
 protected:
  void run(int unheard) {
    network.start_all();
    network.kill(4);
    network.run(10s);
    network.kill(0);
    network.start(0);
    network.run(150ms);
    network.isolate({0});
    for (; unheard > 0; --unheard) {
      network.kill(0);
      network.start(0);
      network.run(100ms);
    }
    network.kill(0);
    network.run(100ms);  // for what is still on its way
    network.heal();
    network.start(0);
  }

  TestNetwork network{5};
};

TEST_F(CrashLoop, WithAnUnheardStartNeedsOnlyAQuorum) {
  run(1);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(CrashLoop, WithManyUnheardStartsNeedsOnlyAQuorum) {
  run(40);
  EXPECT_TRUE(network.run_until_serving(0));
}

// The last start that m1 has heard dies before it learns that, and then m1 misses some.
void loop_unheard(TestNetwork& network, int starts, bool ends_with_reboot = false) {
  network.start_all();
  network.kill(2);
  network.kill(0);
  network.passes = [](std::size_t, std::size_t to, ByteView) { return to != 0; };
  network.start(0);
  network.run(1s);
  network.isolate({0});
  for (int unheard = 0; unheard < starts; ++unheard) {
    network.kill(0);
    network.start(0);
    network.run(100ms);
  }
  if (ends_with_reboot) {
    network.stop(0);
    network.lose_power(0);
  }
  network.kill(0);
  network.run(100ms);
  network.passes = [](auto...) { return true; };
  network.heal();
  network.start(0);
}

TEST(LongCrashLoop, NeedsOnlyAQuorum) {
  for (const int starts : {5, 388, 400, 1000}) {
    TestNetwork network{3};
    loop_unheard(network, starts);
    EXPECT_TRUE(network.run_until_serving(0)) << starts;
  }
}

TEST(LongCrashLoop, OfAllEnds) {
  TestNetwork network{3};
  network.start_all();
  for (int starts = 0; starts < 8; ++starts) {
    for (const std::size_t index : {0, 1, 2}) {
      network.kill(index);
      network.start(index);
    }
    network.passes = [starts](auto...) { return starts == 7; };
    network.run(100ms);
  }
  for (const std::size_t index : {0, 1, 2}) EXPECT_TRUE(network.run_until_serving(index));
}

TEST(LongCrashLoop, NeedsOnlyAQuorumAfterAPlannedReboot) {
  TestNetwork network{4};
  loop_unheard(network, 10, /*ends_with_reboot=*/true);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST_F(OldCopy, FromALongCrashLoopWaitsForTheHolder) {
  network.start_all();
  network.isolate({0});
  for (int starts = 0; starts < 10; ++starts) {
    network.kill(0);
    network.start(0);
    network.run(100ms);
  }
  network.stop(0);
  const Image image = copy();
  network.heal();
  network.start(0);
  save_and_swap_peers();
  boot_and_restore(image);
  expect_wait_for_the_holder(network);
}

// m0 has a batch that all hold, and one that has not left it.
class AllPeersDown : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    bool is_held = false;
    const auto on_done = [&](const absl::Status& status) { is_held = status.ok(); };
    const ledger::Receipt receipt = network.save(0, 1, "a");
    network[0].await(receipt, custody::Level::kDeliveredToAll, network.now + 10s, on_done, network.now);
    ASSERT_TRUE(network.run_until([&] { return is_held; }));
    for (const std::size_t index : {1, 2}) network.kill(index);
    network.save(0, 2, "b");
  }
  void expect_both_but_only_tentatively() {
    network.start(0);
    network.run(20s);
    EXPECT_EQ(network.read(0, 0).value(), (Payloads{"a", "b"}));
    EXPECT_THAT(network.read_committed(0, 0), testing::IsSubsetOf({"a"}));
  }

  TestNetwork network{3};
};

TEST_F(AllPeersDown, ANodeOffersWhatItHadOfferedBeforeItCrashed) {
  network.kill(0);
  expect_both_but_only_tentatively();
}

TEST_F(AllPeersDown, ANodeOffersWhatItHadOfferedASecondBeforeItLostPower) {
  network.run(1100ms);
  network.lose_power(0);
  expect_both_but_only_tentatively();
  EXPECT_EQ(network.read_committed(0, 0), Payloads{"a"});
}

TEST_F(AllPeersDown, ANodeOffersWhatItHadOfferedJustBeforeItLostPower) {
  network.lose_power(0);
  expect_both_but_only_tentatively();
}

TEST_F(AllPeersDown, ANodeOffersItsLedgerWhatThatHadReadJustBeforeItCrashed) {
  ASSERT_EQ(network.read_committed(0, 0), Payloads{"a"});
  network.kill(0);
  network.start(0);
  network.run(20s);
  EXPECT_EQ(network.read_committed(0, 0), Payloads{"a"});

  network.start(1);
  EXPECT_TRUE(network.run_until_committed({0}, 0, {"a", "b"}));
}

TEST(AwaitingAll, EndsOnlyOnceTheOriginOffersTheBatchToo) {
  TestNetwork network{2};
  network.start_all();
  std::optional<absl::Status> fetched;
  const auto on_done = [&](const absl::Status&) {
    fetched = network[0].delivery().fetch_committed(member_at(0), 1).status();
  };
  const ledger::Receipt receipt = network.save(0, 1, "a");
  network[0].await(receipt, custody::Level::kDeliveredToAll, network.now + 10s, on_done, network.now);
  ASSERT_TRUE(network.run_until([&] { return fetched.has_value(); }));
  EXPECT_EQ(fetched, absl::OkStatus());
}

}  // namespace
}  // namespace tallyrun::engine
