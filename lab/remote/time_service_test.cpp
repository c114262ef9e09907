#include "lab/remote/time_service.h"

#include <gtest/gtest.h>

namespace tallyrun::lab {
namespace {

const Instant kStart{}, kEnd = kStart + 100s;
const ClockOffset kBefore{5s, 1ms, kStart};

TEST(ClockError, GrowsWithTheDriftThatCannotBeRuledOut) {
  EXPECT_NEAR(to_seconds(error_bound(kBefore, std::nullopt, kEnd)), 0.011, 1e-6);
  EXPECT_NEAR(to_seconds(error_bound(kBefore, ClockOffset{5s, 150ms, kEnd}, kEnd)), 0.011, 1e-6);
}

TEST(ClockError, IsNarrowedByASecondMeasurement) {
  EXPECT_EQ(error_bound(kBefore, ClockOffset{5002ms, 1ms, kEnd}, kEnd), 3ms);
}

TEST(ClockError, CoversAClockThatRanOffFasterThanAssumed) {
  EXPECT_EQ(error_bound(kBefore, ClockOffset{4s, 1ms, kEnd}, kEnd), 1001ms);
}

}  // namespace
}  // namespace tallyrun::lab
