// What a node knows about a disk that has gone back, after further restarts.
#include <gmock/gmock.h>

#include "engine/test_damage.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class GoneBack : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
    network.run(2s);
  }
  void reboot(std::size_t index) {
    network.lose_power(index);
    network.start(index);
    network.run(3s);
  }
  using Files = std::map<std::string, Bytes>;
  Files copy_replicas(std::size_t index) {
    store::MemoryFileSystem& disk = network.node(index).disk;
    Files files;
    for (const auto& [path, size] : disk.files()) {
      if (!path.starts_with("replicas")) continue;
      EXPECT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, files[path] = Bytes(size)).ok());
    }
    return files;
  }
  void restore_replicas(std::size_t index, const Files& files) {
    network.wipe_replicas(index);
    for (const auto& [path, bytes] : files)
      EXPECT_TRUE(
          network.node(index).disk.open(path, store::Access::kWrite).value()->write(0, ByteView{bytes}).ok());
  }

  TestNetwork network{4};
};

TEST_F(GoneBack, OutlastsAReboot) {
  for (const std::size_t index : {0, 2}) network.kill(index);
  network.wipe_replicas(1);
  network.start(1);
  network.run(3s);
  reboot(1);
  EXPECT_TRUE(network[1].has_gone_back());
  EXPECT_TRUE(network[1].may_lag(member_at(0)));
  EXPECT_THAT(network[1].declare_current(network.now).ToString(), HasSubstr("empty or old"));
}

TEST_F(GoneBack, IsNoticedThoughTheReplicasHeldOnlyRecords) {
  for (const std::size_t index : {2, 3}) network.kill(index);
  network.wipe_replicas(0);
  network.start(0);
  EXPECT_TRUE(absl::IsUnavailable(network[0].may_claim(Claim::kCut, network.now)));
  EXPECT_TRUE(network[0].has_gone_back());
}

TEST_F(GoneBack, CostsNoQuorumAfterTheNodeHasCaughtUpLate) {
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !carries_chunk(datagram);
  };
  network.wipe_replicas(1);
  network.start(1);
  network.run(5s);
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].current; }));
  network.run(200ms);
  network.kill(3);
  network.lose_power(2);
  reboot(1);
  EXPECT_EQ(network[1].declare_current(network.now), absl::OkStatus());
  network.start(2);
  EXPECT_TRUE(network.run_until_serving(1));
}

TEST_F(GoneBack, IsForgottenOnceTheNodeHasCaughtUp) {
  EXPECT_FALSE(network[1].has_gone_back());
  network.wipe_replicas(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.run(5s);
  for (const std::size_t index : {0, 2}) network.kill(index);
  reboot(1);
  EXPECT_FALSE(network[1].has_gone_back());
  EXPECT_EQ(network[1].declare_current(network.now), absl::OkStatus());
}

TEST_F(GoneBack, IsAVolumeThatWasAwayThoughItHoldsNoFewerBlocks) {
  network.stop(1);
  const Files volume = copy_replicas(1);
  network.wipe_replicas(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.stop(1);
  restore_replicas(1, volume);
  network.start(1);
  EXPECT_TRUE(network[1].has_gone_back());
}

TEST_F(GoneBack, IsABackupOfTheReplicasWhoseOrphansMakeUpForWhatItLacks) {
  network.isolate({0, 1});
  for (std::uint64_t number = 2; number < 12; ++number) network.save(0, number, "orphan");
  ASSERT_TRUE(network.run_until_held(1, 0, 12));
  network.run(100ms);
  const Files backup = copy_replicas(1);
  network.wipe(0);
  network.isolate({1});
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 20, "b");
  ASSERT_TRUE(network.run_until_committed({2, 3}, 0, {"a", "b"}));
  network.kill(0);
  network.heal();
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a", "b"}));
  restore_replicas(1, backup);
  network.start(1);
  EXPECT_TRUE(network[1].has_gone_back());
}

TEST_F(GoneBack, IsABackupOfTheReplicasThoughTheOwnLogHasGrownUnnoticed) {
  const Files backup = copy_replicas(1);
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a", "b"}));
  network.node(1).slow_executor = custody::Executor::kOriginLog;
  network.offer(1, network.batch(1, 1, "own"));
  network.run(100ms);
  ASSERT_FALSE(network.node(1).hanging.empty());
  network.node(1).hanging.clear();
  restore_replicas(1, backup);
  network.start(1);
  EXPECT_TRUE(network[1].has_gone_back());
}

// The origin signs two blocks. The one that commits rots at m1 and m2, before they have stored its commit.
TEST_F(GoneBack, IsACopyThatHasGivenUpADamagedEnd) {
  network.isolate({3});
  network.save_at_clone(0, {3}, 2, "pay oslo");
  network.save(0, 2, "pay lima");
  ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a", "pay lima"}));
  network.kill(0);
  for (const std::size_t index : {1, 2}) {
    network.run(2s);
    network.kill(index);
    network.node(index).spoil_record("commits");
    spoil_text(network.node(index).disk, "pay lima");
  }
  network.heal();
  for (const std::size_t index : {1, 2}) network.start(index);
  network.run(60s);
  for (const std::size_t index : {1, 2, 3})
    EXPECT_THAT(network.read_committed(index, 0), testing::Not(testing::Contains("pay oslo")));
}

// m0, m1 and m2 hold a batch, which is a majority of five, but no quorum.
class HeldByAMajority : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.isolate({0, 1, 2});
    network.save(0, 1, "a");
    for (const std::size_t index : {1, 2}) ASSERT_TRUE(network.run_until_held(index, 0, 2));
    network.run(100ms);
    network.wipe(0);
    for (const std::size_t index : {1, 2}) network.kill(index);
    network.heal();
    network.start(0);
  }

  TestNetwork network{5};
};

TEST_F(HeldByAMajority, IsNotReplacedByRemovingItsHolders) {
  ledger::Roster next = *network.roster;
  next.former_members = {next.members[1], next.members[2]};
  next.members.erase(next.members.begin() + 1, next.members.begin() + 3);
  network.enact(next);
  next.commit.reset();
  network[3].set_roster(std::make_shared<const ledger::Roster>(next), network.now).IgnoreError();
  network.run(30s);
  EXPECT_EQ(network.state(0), custody::State::kRecovering);
  network.start(1);
  EXPECT_TRUE(network.run_until_committed({0, 3, 4}, 0, {"a"}));
}

TEST_F(HeldByAMajority, IsSavedAgainIfOneHolderHasLostItAndTheOtherWasAway) {
  network.wipe_replicas(1);
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  network.start(2);
  EXPECT_TRUE(network.run_until_committed({0, 1, 2, 3, 4}, 0, {"b", "a"}));
}

// As those two show, it could still lose its place.
TEST(AMajorityThatIsNoQuorum, ConfirmsABatchOnlyOnceThatIsCommitted) {
  TestNetwork network{5};
  network.start_all();
  network.isolate({0, 1, 2});
  std::optional<absl::Status> answer;
  network[0].await(
      network.save(0, 1, "a"), custody::Level::kHeldByMajority, network.now + 60s,
      [&](absl::Status status) { answer = std::move(status); }, network.now);
  network.run(3s);
  EXPECT_FALSE(answer);
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return answer == absl::OkStatus(); }));
}

// Beyond the bound: two of three disks are lost, and one of them then turns up again.
TEST(ACommitJustBeforeACrash, HaltsTheStreamThatHasGoneOnWithoutIt) {
  TestNetwork network{3};
  network.start_all();
  network.stop(2);
  network.node(1).busy_executor = custody::Executor::kReplicaUpkeep;
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  const auto disk = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.node(1).busy_executor.reset();
  for (const std::size_t index : {0, 1, 2}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"b"}));
  network.rewind(1, *disk);
  network.start(1);
  network.run(20s);
  EXPECT_EQ(network.read_committed(1, 0), Payloads{"a"});
  EXPECT_THAT(network.node(1).log, testing::HasSubstr("halted at this node"));
}

// All four holders lose their disks. One of those turns up again, and its node cannot find out that it is
// astray.
class ACopyOfALostHistory : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(10s);
    network.start_all();
    const std::size_t astray = ranks[1];
    for (const std::size_t index : {ranks[4], ranks[5]}) network.stop(index);
    for (const std::uint64_t number : {1, 2, 3}) network.save(0, number, "lost");
    network.run(30s);
    const auto disk = network.node(astray).disk.snapshot();
    for (const std::size_t index : std::span{ranks}.first(4)) network.wipe(index);
    network.run(1s);
    network.start_all();
    network.save(0, 4, "true");
    ASSERT_TRUE(network.run_until_committed(ranks, 0, {"true"}));

    network.rewind(astray, *disk);
    network.passes = [=](std::size_t, std::size_t to, ByteView it) {
      return to != astray || !carries<custody::BranchReply, custody::ChainReply, custody::Fragment>(it);
    };
    network.start(astray);
  }

  TestNetwork network{6};
  const Members ranks{0, 1, 2, 3, 4, 5};
};

TEST_F(ACopyOfALostHistory, CountsForNothing) {
  network.kill(ranks[5]);
  network.run(40s);
  ASSERT_EQ(network.read_committed(ranks[1], 0), Payloads(3, "lost"));
  EXPECT_EQ(network.status(ranks[4]).streams[0].first_sequence, 1);
}

TEST_F(ACopyOfALostHistory, HoldsBackTheTrueOne) {
  network.run(40s);
  EXPECT_EQ(network.status(0).streams[0].first_sequence, 1);
}

TEST(TheLastCopyOfALostHistory, IsNotErased) {
  TestNetwork network{6};
  network.set_retention(10s);
  network.start_all();
  const Members ranks{0, 1, 2, 3, 4, 5};
  const std::size_t astray = ranks[4];
  for (const std::size_t index : {ranks[3], ranks[5]}) network.stop(index);
  network.save(0, 1, "lost");
  network.run(30s);
  const auto disk = network.node(astray).disk.snapshot();
  for (const std::size_t index : {ranks[0], ranks[1], ranks[2], astray}) network.wipe(index);
  network.run(1s);
  network.start_all();
  network.kill(ranks[5]);  // so that no floor follows
  for (const std::uint64_t number : {2, 3}) network.save(0, number, "true");
  ASSERT_TRUE(network.run_until_committed({ranks[3]}, 0, {"true", "true"}));

  network.rewind(astray, *disk);
  network.passes = [=](std::size_t, std::size_t to, ByteView it) {
    return to != astray || !carries<custody::BranchReply, custody::ChainReply, custody::Fragment>(it);
  };
  network.start(astray);
  network.run(40s);
  EXPECT_EQ(network.status(astray).streams[0].first_sequence, 1);
}

TEST(ACommit, IsReadOnlyOnceItIsStored) {
  TestNetwork network{3};
  network.start_all();
  network.node(1).busy_executor = custody::Executor::kCommits;
  network.save(0, 1, "a");
  network.run(5s);
  EXPECT_EQ(network.read_committed(2, 0), Payloads{"a"});
  EXPECT_EQ(network.read_committed(1, 0), Payloads{});
  for (custody::Job& job : network.node(1).waiting) network.node(1).post(job());
  EXPECT_TRUE(network.run_until_committed({1}, 0, {"a"}));
}

TEST(ACommit, OfTheOwnStreamIsStoredBesideTheLogIfTheReplicasDiskHangs) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).busy_executor = custody::Executor::kCommits;
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({0}, 0, {"a"}));
  network.lose_power(0);
  network.isolate({0});
  network.start(0);
  EXPECT_TRUE(network.run_until_committed({0}, 0, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
