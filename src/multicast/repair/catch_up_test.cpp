#include "multicast/repair/catch_up.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Duration kRoundTrip = 300ms;
constexpr Rate kIntake = Rate::megabytes(100);

// With a hole that is too small to count as being behind.
double live_share(Duration room_lasts) {
  CatchUp catch_up;
  catch_up.update({.backlog_bytes = static_cast<std::uint64_t>(kIntake.bytes_in(kRoundTrip / 4)),
                   .room_bytes = static_cast<std::uint64_t>(kIntake.bytes_in(room_lasts))},
                  kIntake, kRoundTrip, Instant{} + 1h);
  EXPECT_FALSE(catch_up.is_behind());
  return catch_up.for_live(kIntake, Rate{}) / kIntake;
}

TEST(CatchUp, SlowsTheOriginsForASmallHoleOnlyWhereMemoryIsShort) {
  EXPECT_LT(live_share(2 * kRoundTrip), 0.6);
  EXPECT_GT(live_share(20 * kRoundTrip), 0.95);
}

TEST(CatchUp, InvitesNoStreamsIntoWhatItIsStillAskingFor) {
  const CatchUp catch_up;
  EXPECT_EQ(catch_up.for_live(kIntake, kIntake / 2), kIntake / 2);
  EXPECT_EQ(catch_up.for_live(kIntake, kIntake), kIntake * CatchUp::kLiveShareMin);
}

}  // namespace
}  // namespace tallyrun::multicast
