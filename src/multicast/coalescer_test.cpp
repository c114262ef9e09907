#include "multicast/coalescer.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

class ACoalescer : public testing::Test {
 protected:
  void receive(std::size_t blocks, std::size_t votes) {
    pending.candidates.resize(pending.candidates.size() + blocks);
    pending.votes.resize(pending.votes.size() + votes);
  }
  std::pair<int, int> take_at(Duration time) {
    const Actions due = coalescer.take_due(pace, start + time);
    return {due.candidates.size(), due.votes.size()};
  }

  const Instant start{1h};
  Pace pace{.store_interval = 20ms};
  Actions pending;
  Coalescer coalescer{pending};
};

TEST_F(ACoalescer, HoldsNothingBackAfterAQuietSpell) {
  for (const Duration time : {0ms, 100ms}) {
    receive(1, 1);
    EXPECT_EQ(take_at(time), std::pair(1, 1));
    EXPECT_EQ(coalescer.next_deadline(), kNever);
  }
}

TEST_F(ACoalescer, HandsOverAnIntervalsBlocksTogetherAndSaysWhen) {
  receive(1, 0);
  take_at(0ms);
  for (const Duration time : {5ms, 19ms}) {
    receive(1, 0);
    EXPECT_EQ(take_at(time), std::pair(0, 0));
  }
  EXPECT_EQ(coalescer.next_deadline(), start + 20ms);
  EXPECT_EQ(take_at(20ms), std::pair(2, 0));
}

TEST_F(ACoalescer, HandsOverVotesWhenASyncEndsOrElseInTime) {
  receive(1, 1);
  take_at(0ms);
  receive(0, 2);
  EXPECT_EQ(take_at(1ms), std::pair(0, 0));
  ASSERT_EQ(coalescer.next_deadline(), start + 25ms);
  EXPECT_EQ(take_at(25ms), std::pair(0, 2));

  coalescer.on_sync_ended();
  for (const Duration time : {26ms, 27ms}) {
    receive(0, 3);
    EXPECT_EQ(take_at(time), std::pair(0, 3));
  }
}

TEST_F(ACoalescer, KeepsNoFloodOfVotes) {
  for (const Duration time : {0ms, 1ms, 2ms}) {
    receive(1, 1000);
    EXPECT_EQ(take_at(time).second, 1000);
  }
}

TEST_F(ACoalescer, NeverHoldsBackWhatIsToBeSent) {
  receive(1, 1);
  take_at(0ms);
  receive(1, 1);
  pending.trains.resize(1);
  EXPECT_EQ(coalescer.take_due(pace, start + 1ms).trains.size(), 1U);
}

}  // namespace
}  // namespace tallyrun::multicast
