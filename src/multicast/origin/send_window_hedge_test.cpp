#include "multicast/origin/send_window.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

class ThreeChunksHanded : public testing::Test {
 protected:
  ThreeChunksHanded() {
    for (const Offset offset : {0, 10, 20}) window_.on_handed({offset, Slice::adopt(Bytes(10)), 1}, start_);
  }

  const Instant start_{};
  const Timing timing_;
  Peer relay_;
  SendWindow window_{0};
  SendWindow::Returned returned_;
};

TEST_F(ThreeChunksHanded, ThoseNotDoneAreCopiedOnceAndStillAwaited) {
  window_.on_receipt({.seen_end = 3, .done_end = 1}, timing_, returned_, start_);
  const Instant due = window_.hedge_due(relay_, timing_);
  ASSERT_LT(due, window_.check_due(relay_, timing_));
  window_.hedge(returned_, due);

  ASSERT_EQ(returned_.size(), 2);
  EXPECT_EQ(returned_.front().offset, 10);
  EXPECT_EQ(window_.bytes_open(), 20);
  EXPECT_EQ(window_.hedge_due(relay_, timing_), kNever);
}

TEST_F(ThreeChunksHanded, ARelayThatSaysItIsLateGetsMoreTimeButNotAnyAmount) {
  const Instant hedge_due = window_.hedge_due(relay_, timing_),
                check_due = window_.check_due(relay_, timing_);
  relay_.report.lateness = 50ms;
  EXPECT_GT(window_.hedge_due(relay_, timing_), hedge_due + 50ms);
  EXPECT_GT(window_.check_due(relay_, timing_), check_due + 50ms);
  relay_.report.lateness = 60s;
  EXPECT_LT(window_.check_due(relay_, timing_), check_due + 2s);
}

TEST_F(ThreeChunksHanded, BytesThatWereCopiedCountAsMemoryOnlyOnce) {
  window_.hedge(returned_, start_ + 30ms);
  window_.on_handed({30, Slice::adopt(Bytes(10)), 1}, start_);
  EXPECT_EQ(window_.memory(), 10);
  window_.on_receipt({.seen_end = 4, .done_end = 2}, timing_, returned_, start_);
  EXPECT_EQ(window_.memory(), 10);
}

TEST_F(ThreeChunksHanded, ACopyIsNotCopiedAgain) {
  window_.on_handed({30, Slice::adopt(Bytes(10)), 2}, start_);
  window_.hedge(returned_, start_ + 30ms);
  EXPECT_EQ(returned_.size(), 3);
}

TEST_F(ThreeChunksHanded, ARelayThatWasOnlyLateIsUsedAgainAtItsNextReceipt) {
  window_.hedge(returned_, start_ + 30ms);
  EXPECT_TRUE(window_.suspected(relay_));
  window_.on_receipt({.seen_end = 3, .done_end = 3}, timing_, returned_, start_ + 40ms);
  EXPECT_FALSE(window_.suspected(relay_));
}

}  // namespace
}  // namespace tallyrun::multicast
