#include "measure/hold_ups.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

const Instant kStart{1h};

TEST(HoldUps, OfAStampLastUntilItsTurnHasSent) {
  HoldUps hold_ups;
  hold_ups.on_sent(kStart, kStart + 42ms);
  hold_ups.on_sent(kStart + 100ms, kStart + 112ms);
  EXPECT_EQ(hold_ups.of(kStart), 40ms);
  EXPECT_EQ(hold_ups.of(kStart + 30ms), 10ms);
  EXPECT_EQ(hold_ups.of(kStart + 101ms), 9ms);
}

TEST(HoldUps, AreNoneInAQuickTurnEvenBetweenSlowOnes) {
  HoldUps hold_ups;
  hold_ups.on_sent(kStart, kStart + 40ms);
  hold_ups.on_sent(kStart + 50ms, kStart + 51ms);
  hold_ups.on_sent(kStart + 60ms, kStart + 90ms);
  EXPECT_EQ(hold_ups.of(kStart + 50ms), 0s);
}

}  // namespace
}  // namespace tallyrun::measure
