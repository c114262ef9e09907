#include "custody/keeping/forecast.h"

#include <gtest/gtest.h>

namespace tallyrun::custody {
namespace {

constexpr std::int64_t kMegabyte = 1'000'000;

struct ForecastTest : testing::Test {
  void pass(int seconds, std::int64_t ours, std::int64_t others = 0) {
    while (seconds-- > 0) {
      const store::Usage before = usage;
      usage.used_bytes += ours;
      usage.room_bytes -= ours + others;
      forecast.observe(before, usage, 1s);
    }
  }
  double seconds_left() const { return to_seconds(forecast.full_in(usage).value_or(24h)); }

  store::Usage usage{.used_bytes = 100 * kMegabyte, .room_bytes = 1000 * kMegabyte};
  Forecast forecast;
};

TEST_F(ForecastTest, FollowsANewLoadWithinSeconds) {
  pass(100, 0);
  EXPECT_EQ(forecast.full_in(usage), std::nullopt);
  pass(10, 10 * kMegabyte);
  EXPECT_NEAR(seconds_left(), 90, 5);
}

TEST_F(ForecastTest, CountsWhatElseFillsTheDisk) {
  pass(200, kMegabyte, 3 * kMegabyte);
  EXPECT_NEAR(seconds_left(), 50, 5);
}

TEST_F(ForecastTest, CountsThatBesideAnIdleStore) {
  pass(200, 0, kMegabyte);
  EXPECT_NEAR(seconds_left(), 800, 50);
}

TEST_F(ForecastTest, CountsThatThroughEveryTrim) {
  pass(200, kMegabyte, kMegabyte / 10);
  for (int second = 0; second < 1000; ++second) {
    pass(1, second % 100 == 0 ? -99 * kMegabyte : kMegabyte, kMegabyte / 10);
    ASSERT_LT(seconds_left(), 10'000) << second;
  }
}

TEST_F(ForecastTest, SeesPastTheGrowthBetweenTrims) {
  for (int round = 0; round < 30; ++round) {
    pass(1, -90 * kMegabyte);
    pass(9, 10 * kMegabyte);
  }
  EXPECT_GT(seconds_left(), 1000);
}

}  // namespace
}  // namespace tallyrun::custody
