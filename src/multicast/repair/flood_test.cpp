#include "multicast/repair/flood.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Duration kRoundTrip = 300ms;
constexpr Rate kIntake = Rate::megabytes(10);
constexpr Instant kCollapse = Instant{} + 1h;

Flood flood_after(Duration span, bool is_behind) {
  Flood flood;
  flood.update(kCollapse, is_behind, kRoundTrip, kCollapse + span);
  return flood;
}

TEST(Flood, IsNewsOnceForEachCollapse) {
  Flood flood;
  EXPECT_FALSE(flood.update(kLongAgo, false, kRoundTrip, kCollapse));
  EXPECT_FALSE(flood.wants_nothing_sent());
  EXPECT_TRUE(flood.update(kCollapse, false, kRoundTrip, kCollapse));
  EXPECT_FALSE(flood.update(kCollapse, false, kRoundTrip, kCollapse + 1ms));
}

TEST(Flood, AsksForRepairsOnlyOnceTheRelaysHaveHeard) {
  EXPECT_TRUE(flood_after(0s, false).wants_nothing_sent());
  EXPECT_EQ(flood_after(0s, false).for_repairs(kIntake), Rate{});
  EXPECT_GT(flood_after(kRoundTrip * 3 / 4, false).for_repairs(kIntake), kIntake * 0.9);
}

TEST(Flood, HoldsTheOriginsBackWhileItIsBehindButNotForEver) {
  EXPECT_GT(flood_after(3 * kRoundTrip, false).for_live(kIntake), kIntake);
  const Flood behind = flood_after(3 * kRoundTrip, true);
  EXPECT_FALSE(behind.wants_nothing_sent());
  EXPECT_LT(behind.for_live(kIntake) + behind.for_repairs(kIntake), kIntake);
  EXPECT_GT(flood_after(10 * kRoundTrip, true).for_live(kIntake), kIntake);
}

}  // namespace
}  // namespace tallyrun::multicast
