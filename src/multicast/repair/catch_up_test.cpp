#include "multicast/repair/catch_up.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Duration kHorizon = 300ms;
constexpr Rate kIntake = Rate::megabytes(100);

// With a hole that is too small to count as being behind.
double live_share(Duration room_lasts) {
  CatchUp catch_up;
  catch_up.update({.backlog_bytes = static_cast<std::uint64_t>(kIntake.bytes_in(kHorizon / 4)),
                   .room_bytes = static_cast<std::uint64_t>(kIntake.bytes_in(room_lasts))},
                  kIntake, kHorizon, Instant{} + 1h);
  EXPECT_FALSE(catch_up.is_behind());
  return catch_up.for_live(kIntake, Rate{}) / kIntake;
}

TEST(CatchUp, SlowsTheOriginsForASmallHoleOnlyWhereMemoryIsShort) {
  EXPECT_LT(live_share(2 * kHorizon), 0.6);
  EXPECT_GT(live_share(20 * kHorizon), 0.95);
}

TEST(CatchUp, InvitesNoStreamsIntoWhatItIsStillAskingFor) {
  const CatchUp catch_up;
  EXPECT_EQ(catch_up.for_live(kIntake, kIntake / 2), kIntake / 2);
  EXPECT_EQ(catch_up.for_live(kIntake, kIntake), kIntake * CatchUp::kLiveShareMin);
}

}  // namespace
}  // namespace tallyrun::multicast
