#include "multicast/repair/flood.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Duration kHorizon = 300ms;
constexpr Rate kIntake = Rate::megabytes(10);
constexpr Instant kCollapse = Instant{} + 1h;

Flood flood_after(Duration span, bool is_behind) {
  Flood flood;
  flood.update(kCollapse, is_behind, kHorizon, kCollapse + span);
  return flood;
}

TEST(Flood, IsNewsOnceForEachCollapse) {
  Flood flood;
  EXPECT_FALSE(flood.update(kLongAgo, false, kHorizon, kCollapse));
  EXPECT_FALSE(flood.wants_nothing_sent());
  EXPECT_TRUE(flood.update(kCollapse, false, kHorizon, kCollapse));
  EXPECT_FALSE(flood.update(kCollapse, false, kHorizon, kCollapse + 1ms));
}

TEST(Flood, AsksForRepairsOnlyOnceTheRelaysHaveHeard) {
  EXPECT_TRUE(flood_after(0s, false).wants_nothing_sent());
  EXPECT_EQ(flood_after(0s, false).for_repairs(kIntake), Rate{});
  EXPECT_GT(flood_after(kHorizon * 3 / 4, false).for_repairs(kIntake), kIntake * 0.9);
}

TEST(Flood, HoldsTheOriginsBackWhileItIsBehindButNotForEver) {
  EXPECT_GT(flood_after(3 * kHorizon, false).for_live(kIntake), kIntake);
  const Flood behind = flood_after(3 * kHorizon, true);
  EXPECT_FALSE(behind.wants_nothing_sent());
  EXPECT_LT(behind.for_live(kIntake) + behind.for_repairs(kIntake), kIntake);
  EXPECT_GT(flood_after(10 * kHorizon, true).for_live(kIntake), kIntake);
}

}  // namespace
}  // namespace tallyrun::multicast
