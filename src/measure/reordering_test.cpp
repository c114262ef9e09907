#include "measure/reordering.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

class Arrivals : public testing::Test {
 protected:
  // Of a thousand, fifty are overtaken. `still_missing` of those come only in the next heartbeat.
  std::int64_t heartbeat(int still_missing, int lost = 0) {
    reordering.on_datagrams(950, 50 + lost);
    for (int late = 50 + std::exchange(owed, still_missing) - still_missing; late > 0; --late)
      reordering.on_datagrams(1, -1);
    return reordering.take_lost(now += 250ms);
  }

  Reordering reordering;
  Instant now;
  int owed = 0;
};

TEST_F(Arrivals, ThatAreOnlyLateDoNotCountAsLost) {
  for (int beat = 0; beat < 100; ++beat) EXPECT_EQ(heartbeat(beat % 2 * 3), 0);
}

TEST_F(Arrivals, ThatNeverComeCountOnceAHeartbeatLater) {
  for (int beat = 0; beat < 5; ++beat) heartbeat(0);
  EXPECT_EQ(heartbeat(0, /*lost=*/2), 0);
  EXPECT_EQ(heartbeat(0), 2);
  EXPECT_EQ(heartbeat(0), 0);
}

TEST_F(Arrivals, InOrderCountAsLostAtOnceAndHaveNoDepth) {
  reordering.on_delay(30ms);
  reordering.on_datagrams(1000, 2);
  EXPECT_EQ(reordering.take_lost(now), 2);
  EXPECT_EQ(reordering.depth(), 0s);
}

TEST_F(Arrivals, AreAwaitedForAsLongAsProbesWereLatelyLate) {
  for (int beat = 0; beat < 5; ++beat) heartbeat(0);
  reordering.on_delay(30ms);
  heartbeat(0);
  EXPECT_GT(reordering.depth(), 25ms);
  for (int beat = 0; beat < 80; ++beat) heartbeat(0);
  EXPECT_LT(reordering.depth(), 1ms);
}

}  // namespace
}  // namespace tallyrun::measure
