#include "net/arrival_clock.h"

#include <gtest/gtest.h>

namespace tallyrun::net {
namespace {

const Instant kStart = Instant{} + 1h;
const Duration kWall = 500'000h;

TEST(ArrivalClock, KeepsTheAgeOfADatagramThatWaited) {
  ArrivalClock clock;
  clock.on_read(kStart, kWall, true);
  clock.on_read(kStart + 2s, kWall + 2s, true);
  EXPECT_EQ(clock.arrival(kWall + 300ms), kStart + 300ms);
}

TEST(ArrivalClock, IgnoresStampsFromAStepUntilTheSocketIsEmpty) {
  for (const Duration step : {5ms, -5ms, 3'600'000ms, -3'600'000ms}) {
    ArrivalClock clock;
    clock.on_read(kStart, kWall, true);
    clock.on_read(kStart + 10ms, kWall + 10ms + step, false);
    EXPECT_EQ(clock.arrival(kWall + 8ms), kStart + 10ms);
    clock.on_read(kStart + 11ms, kWall + 11ms + step, true);
    EXPECT_EQ(clock.arrival(kWall + 9ms), kStart + 11ms);
    clock.on_read(kStart + 20ms, kWall + 20ms + step, true);
    EXPECT_EQ(clock.arrival(kWall + 15ms + step), kStart + 15ms);
  }
}

}  // namespace
}  // namespace tallyrun::net
