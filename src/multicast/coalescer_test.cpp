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

TEST_F(ACoalescer, NeverHoldsBackVotes) {
  for (const Duration time : {0ms, 1ms, 2ms}) {
    receive(1, 2);
    EXPECT_EQ(take_at(time).second, 2);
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
