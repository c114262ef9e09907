#include "measure/host_limit.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

constexpr Rate kDownlink = Rate::megabytes(100);

class Host : public testing::Test {
 protected:
  void pass(int periods, Duration wait) {
    for (; periods > 0; --periods) limit.on_period({wait, kDownlink / 4, kDownlink}, 300ms, now += 250ms);
  }

  HostLimit limit;
  Instant now;
};

TEST_F(Host, TakesEverythingAgainAtOnceAfterAStall) {
  pass(3, 400ms);
  EXPECT_LT(limit.rate(), kDownlink / 2);
  pass(1, 1ms);
  EXPECT_EQ(limit.rate(), kUnlimited);
}

TEST_F(Host, RecoversOnlyByStepsIfTheWaitComesBack) {
  for (int round = 0; round < 20; ++round) {
    pass(3, 400ms);
    pass(1, 1ms);
    EXPECT_EQ(limit.rate() < kDownlink / 2, round > 0) << round;
  }
}

}  // namespace
}  // namespace tallyrun::measure
