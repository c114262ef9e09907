// m0 comes back with a disk from before it delivered m1's batches.
#include <gtest/gtest.h>

#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

class OldDisk : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    const auto copy = network.node(0).disk.snapshot();
    network.save(1, 1, std::string(100'000, 'a'));
    ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
    network.rewind(0, *copy);
  }

  absl::Status fetch(ledger::Sequence sequence) {
    return network[0].delivery().fetch(member_at(1), sequence).status();
  }

  TestNetwork network{4};
};

TEST_F(OldDisk, CannotSayThatABatchIsNotThereUntilItHasCaughtUp) {
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || datagram.size() < 1000;
  };
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(absl::IsUnavailable(fetch(1))) << fetch(1);
  EXPECT_TRUE(network[0].is_catching_up(network.now));
  network.run(30s);
  EXPECT_EQ(network.status(0).catching_up_on, std::vector{member_at(1)});

  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
  EXPECT_FALSE(network[0].is_catching_up(network.now));
  EXPECT_TRUE(absl::IsNotFound(fetch(2))) << fetch(2);
}

TEST_F(OldDisk, CannotSayItOfADeadOriginsStreamButBecomesHealthy) {
  network.kill(1);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  ASSERT_TRUE(network.run_until([&] { return fetch(1).ok(); }));
  network.run(10s);
  EXPECT_FALSE(network[0].is_catching_up(network.now));
  EXPECT_TRUE(absl::IsUnavailable(fetch(2))) << fetch(2);
}

TEST_F(OldDisk, IsNeverHealthyBeforeItHasADeadOriginsStream) {
  network.kill(1);
  network.start(0);
  ASSERT_TRUE(network.run_until([&] { return !network[0].is_catching_up(network.now); }));
  EXPECT_EQ(fetch(1), absl::OkStatus());
}

TEST(UncommittedBatch, IsNotDeniedByANodeThatHasDeliveredAndLostIt) {
  TestNetwork network{4};
  network.start_all();
  for (const std::size_t index : {2, 3}) network.kill(index);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_read({1}, 0, {"a"}));
  network.kill(0);
  network.wipe_replicas(1);
  for (const std::size_t index : {2, 3}) network.start(index);

  const auto is_denied = [&] {
    return absl::IsNotFound(network[1].delivery().fetch(member_at(0), 1).status());
  };
  for (const char* start : {"first", "second"}) {
    network.kill(1);
    network.start(1);
    EXPECT_FALSE(network.run_until(is_denied)) << "after its " << start << " start";
  }
  network.start(0);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"a"}));
}

TEST(Newcomer, ThatCannotSaveYetKeepsNobodyFromKnowingWhereItsStreamBegins) {
  TestNetwork network{4};
  network.start_all();
  network.run(60s);
  network.kill(3);
  ledger::Roster next = *network.roster;
  next.members.push_back(test_member(4));
  network.roster = network.enact(next);
  ASSERT_TRUE(network[0].set_roster(network.roster, network.now).ok());
  network.add_node();
  network.wipe(4);
  network.start(4);
  ASSERT_TRUE(network.run_until([&] { return network[0].status(network.now).multicast.members.at(4).live; }));
  network.run(2s);
  EXPECT_FALSE(network.status(0).streams[4].may_jump);
  EXPECT_FALSE(network[0].is_catching_up(network.now));
}

// m3 is dead, and its stream is trimmed up to its last batch.
class BelowAFloor : public testing::Test {
 protected:
  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
    network.run(10s);
    ASSERT_TRUE(network.commit(0, "ledger", {{{member_at(3), {1}}}}).ok());
    network.save(3, 1, "a");
    network.run(5s);
    old_disk = network.node(0).disk.snapshot();
    network.save(3, 2, "b");
    ASSERT_TRUE(network.commit(0, "ledger", {{{member_at(3), {3}}}}).ok());
    for (const std::size_t index : {0, 1, 2}) ASSERT_TRUE(network.run_until_trimmed(index, 3, 3));
    network.kill(2);
    network.save(3, 3, "c");
    ASSERT_TRUE(network.run_until_read({0, 1}, 3, {"c"}, {3}));
    for (const std::size_t index : {0, 3}) network.kill(index);
  }
  void expect_the_last_batch_once_caught_up() {
    for (const std::size_t index : {0, 2}) network.start(index);
    ASSERT_TRUE(network.run_until(
        [&] { return std::ranges::count(network.status(0).catching_up_on, member_at(3)) == 0; }));
    EXPECT_EQ(network[0].delivery().fetch(member_at(3), 3).status(), absl::OkStatus());
  }

  TestNetwork network{4};
  std::shared_ptr<const store::MemoryFileSystem::Image> old_disk;
};

TEST_F(BelowAFloor, EmptyReplicasHaveNotCaughtUp) {
  for (const auto& [path, size] : network.node(0).disk.files()) {
    if (path.starts_with("replicas")) network.node(0).disk.lose_file(path);
  }
  expect_the_last_batch_once_caught_up();
}

TEST_F(BelowAFloor, AnOldDiskHasNotCaughtUp) {
  network.rewind(0, *old_disk);
  expect_the_last_batch_once_caught_up();
}

}  // namespace
}  // namespace tallyrun::engine
