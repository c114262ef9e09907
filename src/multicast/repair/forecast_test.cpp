#include "multicast/repair/forecast.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Instant kStart = Instant{} + 1h;
constexpr Duration kMemory = 900ms, kLag = 200ms;
constexpr Rate kAll{1000}, kPart{400};

TEST(Forecast, CountsOnSlowerOriginsAfterTheLagAndBeforeTheMeterShowsThem) {
  Forecast forecast;
  forecast.on_invited(kAll, kMemory, kStart);
  forecast.on_invited(kPart, kMemory, kStart + 1s);
  EXPECT_EQ(forecast.live(kAll, kLag, kStart + 1100ms), kAll);
  EXPECT_EQ(forecast.live(kAll, kLag, kStart + 1300ms), kPart);
}

TEST(Forecast, ExpectsInvitedStreamsAtOnce) {
  Forecast forecast;
  forecast.on_invited(Rate{}, kMemory, kStart);
  forecast.on_invited(kAll, kMemory, kStart + 1s);
  EXPECT_EQ(forecast.live(Rate{}, kLag, kStart + 1s), kAll);
}

TEST(Forecast, BelievesTheMeterOnceTheOriginsHaveHadTheirTime) {
  Forecast forecast;
  forecast.on_invited(kAll, kMemory, kStart);
  forecast.on_invited(kPart, kMemory, kStart + 1s);
  forecast.on_invited(kPart, kMemory, kStart + 2s);
  EXPECT_EQ(forecast.live(kAll, kLag, kStart + 2s), kAll);
}

}  // namespace
}  // namespace tallyrun::multicast
