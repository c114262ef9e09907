#include "multicast/planning/leeway.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

// Of a node whose datagrams have long waited this much to be read.
Timing timing_after(Duration wait, Duration buffer, Rate downlink = Rate::megabits(200),
                    std::size_t members = 60) {
  Timing timing;
  for (Instant now{}; now < Instant{2s}; now += 10ms) timing.lateness.add(wait, now);
  allow_for_lateness(timing, buffer, downlink, members);
  return timing;
}

TEST(Leeway, APunctualHostTakesShortTurnsAndSendsNothingAhead) {
  EXPECT_EQ(timing_after(0s, 50ms).turn, Timing::kTurnMin);
  EXPECT_EQ(timing_after(0s, 50ms).uplink_slack, 0s);
}

TEST(Leeway, ALateHostTakesLongerTurnsAndSendsAheadButOnlyALittle) {
  EXPECT_EQ(timing_after(1s, 50ms).turn, Timing{}.turn_max());
  EXPECT_EQ(timing_after(1s, 50ms).uplink_slack, 20ms);
}

TEST(Leeway, OnlyAVeryLateHostAmongManyOnASlowLinkStretchesItsRoundsAndBlocks) {
  EXPECT_EQ(timing_after(12ms, 50ms).fan_out_round(), Timing{}.fan_out_round());
  EXPECT_EQ(timing_after(50ms, 50ms, Rate::megabits(10'000)).fan_out_round(), Timing{}.fan_out_round());
  EXPECT_EQ(timing_after(1s, 50ms, Rate::megabits(200), 8).fan_out_round(), Timing{}.fan_out_round());
  EXPECT_EQ(timing_after(1s, 50ms).fan_out_round(), 4 * Timing{}.fan_out_round());
  EXPECT_EQ(timing_after(1s, 50ms).fan_out_round(), timing_after(1s, 50ms).relay_queue_target());
  EXPECT_GE(timing_after(1s, 50ms).block_span(), 4 * Timing{}.block_span());
}

TEST(Leeway, NothingIsSentAheadIntoAShallowBuffer) {
  EXPECT_EQ(timing_after(1s, 5ms).turn, 2ms);
  EXPECT_EQ(timing_after(1s, 5ms).uplink_slack, 0s);
}

TEST(Leeway, OnFastLinksATurnStaysShort) {
  EXPECT_EQ(timing_after(1s, 50ms, Rate::megabits(10'000)).turn, Timing::kTurnMin);
}

}  // namespace
}  // namespace tallyrun::multicast
