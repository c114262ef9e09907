// The voters have promised the origin's next epoch, but its epoch block does not commit.
#include <gmock/gmock.h>

#include "base/known_issue.h"
#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

// Its last batch has reached only m1.
class AnOriginThatDiesWhileStarting : public testing::Test {
 protected:
  void SetUp() override {
    network.start_all();
    network.passes = [](std::size_t, std::size_t to, ByteView it) { return to == 1 || !carries_chunk(it); };
    network.save(0, 1, "a");
    ASSERT_TRUE(network.run_until_held(1, 0, 2));
    network.passes = [](std::size_t, std::size_t, ByteView it) { return !carries_chunk(it); };
    restart(0);
  }
  void restart(std::size_t index) {
    network.kill(index);
    network.start(index);
    network.run(2s);
  }
  void let_it_die() {
    network.kill(0);
    network.run(1s);
    network.passes = [](auto...) { return true; };
  }

  TestNetwork network{4};
};

TEST_F(AnOriginThatDiesWhileStarting, LeavesATailThatCommits) {
  let_it_die();
  EXPECT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
}

TEST_F(AnOriginThatDiesWhileStarting, LeavesATailThatCommitsAfterFurtherStartsOfAll) {
  restart(0);
  network.kill(0);
  for (const std::size_t index : {1, 2, 3}) restart(index);
  let_it_die();
  EXPECT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
}

// As if m2 and m3 had room for only a part of it, while m0 and m1 hold the epoch block.
TEST(AnOriginThatRestarts, HasItsTailCommittedPieceByPiece) {
  TestNetwork network{4};
  network.start_all();
  network.passes = [](std::size_t, std::size_t to, ByteView it) { return to < 2 || !carries_chunk(it); };
  network.save(0, 1, "a");
  network.save(0, 2, std::string(300'000, 'b'));
  for (const std::size_t index : {2, 3})
    network.node(index).disk.set_capacity(network.node(index).disk.used_bytes() + 200'000);
  network.stop(0);
  network.start(0);
  network.run(3s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_committed({0, 1, 2, 3}, 0, {"a"}));
}

TEST(AnOriginAmongThree, ThatDiesWhileStartingLeavesItsCommitsReadableAtAVoterThatHasRebooted) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  network.lose_power(2);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"a"}));
  network.passes = [](std::size_t from, std::size_t, ByteView it) { return from != 0 || !carries_chunk(it); };
  network.kill(0);
  network.start(0);
  network.run(2s);
  network.kill(0);
  network.start(2);
  EXPECT_TRUE(network.run_until_committed({2}, 0, {"a"}));
}

// m1 alone remembers the commit, and m2 cannot know what it has promised.
TEST(AVoterThatRestartsWhileRecovering, StillCountsIfItHadCaughtUp) {
  TestNetwork network{4};
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1, 2, 3}, 0, {"a"}));
  ASSERT_EQ(network.commit(0, "books", {{{MemberId{0}, {2}}}}), absl::OkStatus());
  network.kill(3);
  network.run(1s);
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until(
      [&] { return std::ranges::all_of(network.status(0).streams, &custody::StreamStatus::current); }));
  network.run(100ms);  // it waits a second for the member that is away
  ASSERT_EQ(network.state(0), custody::State::kRecovering);
  network.kill(0);
  network.wipe(2);
  for (const std::size_t index : {0, 2}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 0, {"a", "b"}));
  EXPECT_TRUE(absl::IsFailedPrecondition(network.resume(0, "books").status()));
}

TEST(KnownIssueOfARestartWhileCatchingUp, AVoterThatDiesBeforeItHasStoredThatCountsAsLost) {
  TestNetwork network{4};
  network.start_all();
  network.kill(3);
  network.wipe(0);
  network.passes = [](std::size_t, std::size_t to, ByteView it) {
    return to != 0 || !carries<quorum::Answer>(it);
  };
  network.start(0);
  network.run(3s);
  network.node(0).busy_executor = custody::Executor::kSync;
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until(
      [&] { return std::ranges::all_of(network.status(0).streams, &custody::StreamStatus::current); }));
  network.node(0).waiting.clear();
  network.node(0).busy_executor.reset();
  network.kill(0);
  network.wipe(2);
  for (const std::size_t index : {0, 2}) network.start(index);
  const bool serves = network.run_until_serving(0);
  EXPECTED_TO_FAIL(EXPECT_TRUE(serves));
  network.start(3);
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST(KnownIssueOfAnUnfinishedStart, WithholdsACommitThatOnlyOneVoterRemembers) {
  TestNetwork network{4};
  network.start_all();
  network.stop(3);
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed({1, 2}, 0, {"a"}));
  network.wipe_replicas(2);
  network.lose_power(0);
  network.start(0);
  network.run(3s);
  network.kill(0);
  for (const std::size_t index : {2, 3}) network.start(index);
  const bool is_read = network.run_until_committed({2, 3}, 0, {"a"});
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_read));
  network.start(0);
  EXPECT_TRUE(network.run_until_committed({2, 3}, 0, {"a"}));
}

}  // namespace
}  // namespace tallyrun::engine
