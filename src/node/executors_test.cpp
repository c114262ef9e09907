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
  executors_.end_turn({.spare_time = 1h});
  run(Executor::kCompute, 1);
  complete(1);
  done.set_value();
  EXPECT_EQ(completed_, std::vector{1});
}

TEST_F(ExecutorsTest, ASmallNodeComputesInPlaceButOnlyWhenItsTurnEnds) {
  run(Executor::kCompute, 1);
  EXPECT_TRUE(completed_.empty());
  executors_.end_turn({.spare_time = 1h});
  EXPECT_EQ(completed_, std::vector{1});
  mailbox_.sleep(kNever, -1);  // returns, so the engine is polled again
}

TEST_F(ExecutorsTest, ALateHostStoresAtIntervalsAndSaysWhenTheNextIsDue) {
  run(Executor::kReplicas, 1);
  executors_.end_turn({.store_interval = 1h});
  EXPECT_EQ(executors_.next_deadline(), kNever);
  run(Executor::kReplicas, 2);
  run(Executor::kReads, 3);
  complete(2);
  EXPECT_EQ(std::count(completed_.begin(), completed_.end(), 2), 0);
  EXPECT_NE(executors_.next_deadline(), kNever);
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
