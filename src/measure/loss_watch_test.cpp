#include "measure/loss_watch.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::measure {
namespace {

using enum LossWatch::Use;

// Each sample has a hundred datagrams.
class Watching : public testing::Test {
 protected:
  int overloads_in(int samples, double lost, LossWatch::Use use, unsigned paths = 0b11) {
    const LinkSample sample{.span = 30ms, .bytes = bytes, .all_paths = {100 - lost, lost, paths}};
    int overloads = 0;
    while (samples-- > 0) overloads += watch.on_sample(sample, use, tuning) ? 1 : 0;
    return overloads;
  }

  LossWatch watch;
  LinkTuning tuning{.bytes_include_lost = true, .paths_to_convince = 2};
  double bytes = 150'000;
};

TEST_F(Watching, BlamesALightLossOnTheLinkOnlyNearItsLimit) {
  EXPECT_EQ(overloads_in(20, 2, kUnknownOrLow), 0);
  EXPECT_EQ(overloads_in(500, 0, kBelow), 0);
  EXPECT_EQ(overloads_in(5, 2, kAtLimit), 1);
  EXPECT_EQ(overloads_in(3, 40, kUnknownOrLow), 1);
}

TEST_F(Watching, NeverGetsUsedToALossAtTheLimitButToOneThatOutlastsYielding) {
  overloads_in(100, 0, kBelow);
  overloads_in(1000, 2, kAtLimit);
  EXPECT_GT(overloads_in(10, 2, kAtLimit), 0);
  overloads_in(300, 2, kBelow);
  EXPECT_EQ(overloads_in(1000, 2, kAtLimit), 0);
}

TEST_F(Watching, DoesNotTolerateTwiceAHeavyLossThatItGotUsedToAtTheStart) {
  overloads_in(100, 14, kUnknownOrLow);
  EXPECT_GT(overloads_in(10, 25, kAtLimit), 0);
}

TEST_F(Watching, DoesNotGetUsedToALossThatTheOtherWayLacksUntilYieldingIsInVain) {
  overloads_in(500, 5, kUnknownOrLow);
  tuning.loss_other_way = 0.05;
  EXPECT_EQ(overloads_in(100, 5, kAtLimit), 0);
  tuning.loss_other_way = 0;
  EXPECT_GT(overloads_in(100, 5, kAtLimit), 10);
  bytes *= 0.9;
  EXPECT_GT(overloads_in(100, 5, kBelow), 10);
  bytes *= 0.85;
  overloads_in(10, 5, kBelow);
  EXPECT_EQ(overloads_in(100, 5, kBelow), 0);
}

TEST_F(Watching, IgnoresWhatOnePathLoses) { EXPECT_EQ(overloads_in(100, 50, kAtLimit, 0b1), 0); }

TEST_F(Watching, SeldomMistakesRunsOfRandomLoss) {
  Random random{1};
  int overloads = 0;
  for (int sample = 0; sample < 10'000; ++sample)
    overloads += overloads_in(1, random.chance(0.1) ? 8 : 0, kBelow);
  EXPECT_LT(overloads, 20);
}

}  // namespace
}  // namespace tallyrun::measure
