#include "measure/throttle.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

class ThrottleTest : public testing::Test {
 protected:
  double after(Duration span, Duration wait) {
    for (const Instant end = now + span; now < end; now += 10ms) {
      throttle.on_datagram(wait);
      throttle.poll(inputs, now);
    }
    return throttle.part();
  }

  Throttle throttle;
  Throttle::Inputs inputs{.wait_tolerated = 8ms};
  Instant now{};
};

TEST_F(ThrottleTest, LeavesAPunctualHostAlone) { EXPECT_EQ(after(10s, 7ms), 1); }

TEST_F(ThrottleTest, ClosesWhileDatagramsWaitButNeverShuts) {
  EXPECT_LT(after(2s, 30ms), 0.5);
  EXPECT_GT(after(60s, 1s), 0.1);
}

TEST_F(ThrottleTest, FallsQuicklyToWhatIsUsed) {
  inputs.uplink_use = 0.25;
  EXPECT_LT(after(1s, 9ms), 0.35);
}

TEST_F(ThrottleTest, LeavesWhatIsNeeded) {
  inputs.part_needed = 0.5;
  EXPECT_EQ(after(60s, 1s), 0.5);
}

TEST_F(ThrottleTest, OpensSoonAfterTheShortage) {
  after(60s, 1s);
  EXPECT_EQ(after(3s, 1ms), 1);
}

TEST_F(ThrottleTest, IgnoresOnePause) {
  after(1100ms, 1ms);
  for (int i = 0; i < 1000; ++i) throttle.on_datagram(1s);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(after(100ms, 1ms), 1);
}

TEST_F(ThrottleTest, IgnoresAWaitThatTheHostChose) {
  inputs.wait_intended = 75ms;
  EXPECT_EQ(after(10s, 80ms), 1);
}

}  // namespace
}  // namespace tallyrun::measure
