#include "measure/send_delays.h"

#include <gtest/gtest.h>

namespace tallyrun::measure {
namespace {

const Instant kStart{1h};

TEST(SendDelays, OfAProbeLastUntilItsTurnHasSent) {
  SendDelays send_delays;
  send_delays.on_sent(kStart, kStart + 42ms);
  send_delays.on_sent(kStart + 100ms, kStart + 112ms);
  EXPECT_EQ(send_delays.of(kStart), 40ms);
  EXPECT_EQ(send_delays.of(kStart + 30ms), 10ms);
  EXPECT_EQ(send_delays.of(kStart + 101ms), 9ms);
}

TEST(SendDelays, AreNoneInAQuickTurnEvenBetweenSlowOnes) {
  SendDelays send_delays;
  send_delays.on_sent(kStart, kStart + 40ms);
  send_delays.on_sent(kStart + 50ms, kStart + 51ms);
  send_delays.on_sent(kStart + 60ms, kStart + 90ms);
  EXPECT_EQ(send_delays.of(kStart + 50ms), 0s);
}

}  // namespace
}  // namespace tallyrun::measure
