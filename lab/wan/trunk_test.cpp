#include "lab/wan/trunk.h"

#include <gtest/gtest.h>

namespace tallyrun::lab::wan {
namespace {

constexpr Instant kTheirs{5h}, kOurs{2h};

TEST(ClockLag, IgnoresASlowCrossing) {
  ClockLag lag;
  EXPECT_EQ(lag.update(kTheirs, kOurs + 3ms), -3h + 3ms);
  EXPECT_EQ(lag.update(kTheirs + 10ms, kOurs + 11ms), -3h + 1ms);
  EXPECT_LT(lag.update(kTheirs + 20ms, kOurs + 500ms), -3h + 1100us);
}

TEST(ClockLag, FollowsADriftingClock) {
  ClockLag lag;
  for (int second = 0; second < 100; ++second)
    EXPECT_EQ(lag.update(kTheirs + second * 1s, kOurs + second * (1s + 100us)), -3h + second * 100us);
}

TEST(ClockLag, BeginsAgainAfterABoot) {
  ClockLag lag;
  lag.update(kTheirs, kOurs);
  EXPECT_EQ(lag.update(Instant{1min}, kOurs + 3min), 2h + 2min);
}

}  // namespace
}  // namespace tallyrun::lab::wan
