#include "node/executors.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

namespace tallyrun::node {
namespace {

using custody::Executor;

class ExecutorsTest : public testing::Test {
 protected:
  void run(Executor executor, int number, const std::shared_future<void>& gate = {}) {
    executors_.run(executor, [this, number, gate]() -> custody::Completion {
      if (gate.valid()) gate.wait();
      return [this, number](Instant) { completed_.push_back(number); };
    });
  }
  void complete(std::size_t count) {
    std::ignore = executors_.work_in_place(0s);
    executors_.end_turn();
    while (completed_.size() < count) {
      mailbox_.sleep(kNever, -1);
      for (custody::Completion& completion : mailbox_.take()) completion(Instant{});
    }
  }

  std::vector<int> completed_;
  Mailbox mailbox_;
  Executors executors_{0, mailbox_};
};

TEST_F(ExecutorsTest, ASerialLaneCompletesInOrder) {
  std::vector<int> expected(5000);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int number : expected) {
    run(Executor::kReplicas, number);
    if (number % 7 == 0) executors_.end_turn();
  }
  complete(expected.size());
  EXPECT_EQ(completed_, expected);
}

TEST_F(ExecutorsTest, AStalledSyncHoldsUpNoOtherLane) {
  std::promise<void> disk;
  run(Executor::kSync, 0, disk.get_future());
  for (const Executor executor :
       {Executor::kOriginLog, Executor::kReplicas, Executor::kReads, Executor::kCompute})
    run(executor, 1);
  EXPECT_TRUE(completed_.empty());
  complete(4);
  disk.set_value();
  complete(5);
  EXPECT_EQ(completed_.back(), 0);
}

TEST_F(ExecutorsTest, BulkWorkHoldsUpNeitherTheEngineNorOtherChecks) {
  std::promise<void> done;
  const std::shared_future<void> gate = done.get_future();
  for (int i = 0; i < 10; ++i) run(Executor::kBulk, 0, gate);
  EXPECT_FALSE(executors_.work_in_place(1h));
  executors_.end_turn();
  run(Executor::kCompute, 1);
  complete(1);
  done.set_value();
  EXPECT_EQ(completed_, std::vector{1});
}

TEST_F(ExecutorsTest, ASmallNodeComputesInPlaceButOnlyWhenItsTurnEnds) {
  run(Executor::kCompute, 1);
  EXPECT_TRUE(completed_.empty());
  EXPECT_TRUE(executors_.work_in_place(1h));
  EXPECT_EQ(completed_, std::vector{1});

  run(Executor::kCompute, 2);
  executors_.end_turn();
  mailbox_.sleep(kNever, -1);  // returns, so there is another turn
}

TEST_F(ExecutorsTest, ASyncFollowsTheAppendsOfItsTurnAndHoldsUpNoLaterOnes) {
  EXPECT_FALSE(executors_.would_sync_follow_append());
  std::promise<void> disk;
  run(Executor::kReplicas, 1);
  EXPECT_TRUE(executors_.would_sync_follow_append());
  run(Executor::kReplicaSync, 0, disk.get_future());
  run(Executor::kReplicas, 2);
  complete(2);
  run(Executor::kReplicas, 3);
  complete(3);
  disk.set_value();
  complete(4);

  std::promise<void> append;
  run(Executor::kReplicas, 4, append.get_future());
  run(Executor::kReplicaSync, 0);
  run(Executor::kReads, 5);
  complete(5);
  append.set_value();
  complete(7);
  EXPECT_EQ(completed_, (std::vector{1, 2, 3, 0, 5, 4, 0}));
}

TEST(Mailbox, OnlyUrgentNewsEndsADoze) {
  Mailbox mailbox;
  mailbox.post([](Instant) {}, Mailbox::Urgency::kRoutine);
  mailbox.sleep(kNever, -1);
  const Instant deadline = std::chrono::steady_clock::now() + 20ms;
  mailbox.doze(deadline);
  EXPECT_GE(std::chrono::steady_clock::now(), deadline);

  const std::jthread client{[&] { mailbox.post([](Instant) {}); }};
  mailbox.doze(kNever);
  EXPECT_EQ(mailbox.take().size(), 2U);
}

}  // namespace
}  // namespace tallyrun::node
