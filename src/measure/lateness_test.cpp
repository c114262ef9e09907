#include "measure/lateness.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

class AHost : public testing::Test {
 protected:
  // A datagram every 10 ms, of which each fifth waits this long.
  void run(Duration span, Duration wait) {
    for (int i = 0; i < span / 10ms; ++i) read(i % 5 == 0 ? wait : 0s, 10ms);
  }
  void read(Duration wait, Duration step) {
    lateness_.on_read(wait);
    lateness_.poll(now_ += step);
  }

  Lateness lateness_;
  Instant now_{};
};

TEST_F(AHost, ThatIsOftenLateSaysSoWithinASecondAndForgetsItSlowly) {
  run(1s, 40ms);
  EXPECT_GT(lateness_.worst(), 38ms);
  run(2s, 0s);
  EXPECT_GT(lateness_.worst(), 20ms);
  run(30s, 0s);
  EXPECT_LT(lateness_.worst(), 1ms);
}

TEST_F(AHost, ThatWasPausedOnceDoesNotCountAsLate) {
  run(1s, 0s);
  now_ += 5s;
  for (Duration wait = 5s; wait > 0s; wait -= 1ms) read(wait, 10us);
  run(200ms, 0s);
  EXPECT_LT(lateness_.worst(), 5ms);
}

TEST_F(AHost, HasAStandingQueueOnlyIfItWasLateThroughout) {
  run(1s, 40ms);
  lateness_.take_standing();
  run(1s, 40ms);
  EXPECT_GT(lateness_.take_standing().wait, 38ms);
  run(1s, 0s);
  run(1s, 40ms);
  EXPECT_LT(lateness_.take_standing().wait, 1ms);
}

TEST_F(AHost, IsShortOfCpuOnlyIfMostOfItsTurnsAreLate) {
  run(3s, 40ms);
  EXPECT_GT(lateness_.stall(), 38ms);
  EXPECT_EQ(lateness_.shortage_max(), 0s);
  for (int turn = 0; turn < 300; ++turn) read(turn % 5 * 10ms, 10ms);
  EXPECT_EQ(lateness_.stall(), 0s);
  EXPECT_GT(lateness_.shortage_max(), 40ms);
}

TEST_F(AHost, HasABacklogOnlyIfItNeverCatchesUp) {
  run(2s, 200ms);
  lateness_.take_standing();
  run(1s, 200ms);
  EXPECT_EQ(lateness_.take_standing().backlog, 0s);
  for (int i = 0; i < 100; ++i) read(200ms, 10ms);
  EXPECT_GT(lateness_.take_standing().backlog, 198ms);
}

TEST_F(AHost, HasABacklogOfBlocksAsFarAsTheyWaitLongerThanForACore) {
  const auto backlog_at = [&](Duration storing) {
    Duration backlog;
    for (int i = 0; i < 40; ++i) {
      lateness_.on_stored(storing, now_);
      run(50ms, 200ms);
      backlog = lateness_.take_standing().backlog;
    }
    return backlog;
  };
  EXPECT_EQ(backlog_at(200ms), 0s);
  EXPECT_EQ(backlog_at(500ms), 300ms);
}

}  // namespace
}  // namespace tallyrun::measure
