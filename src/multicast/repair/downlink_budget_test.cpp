#include "multicast/repair/downlink_budget.h"

#include <gtest/gtest.h>

namespace tallyrun::multicast {
namespace {

constexpr Rate kLink = Rate::megabytes(100);

// The origins would fill the link, and memory holds twenty round trips of it.
class Budget : public testing::Test {
 protected:
  std::uint64_t bytes_in(Duration span) const { return static_cast<std::uint64_t>(kLink.bytes_in(span)); }

  // Meanwhile the live streams arrive at this rate. Returns the last decision.
  DownlinkBudget::Decision pass(Duration span, Rate arriving = {}) {
    for (const Instant end = now + span; now < end;) {
      now += 10ms;
      budget.on_live_bytes(static_cast<std::size_t>(arriving.bytes_in(10ms)));
      if (now >= budget.backlog_due(timing)) budget.judge_backlog(backlog, kLink, timing, now);
      alarms += budget.decide(inputs, timing, now).urgent ? 1 : 0;
    }
    return budget.decision();
  }

  const Timing timing;
  const Duration trip = timing.round_trip_max;
  DownlinkBudget budget;
  DownlinkBudget::Inputs inputs{.link = kLink, .planned = kLink};
  DownlinkBudget::Backlog backlog{.room_bytes = bytes_in(20 * trip)};
  Instant now = Instant{} + 1h;
  int alarms = 0;
};

TEST_F(Budget, GivesAHealthyLinkToTheLiveStreamsAndAlwaysALittleToRepairs) {
  const auto decision = pass(1s, kLink);
  EXPECT_EQ(decision.live, kLink);
  EXPECT_EQ(decision.repairs, kLink * 0.1);
  EXPECT_EQ(decision.reason, IntakeLimit::kLink);
  EXPECT_EQ(alarms, 0);
}

TEST_F(Budget, SlowsTheOriginsForASmallHoleOnlyWhereMemoryIsShort) {
  backlog.bytes = bytes_in(trip / 4);
  EXPECT_GT(pass(100ms).live / kLink, 0.95);
  backlog.room_bytes = bytes_in(2 * trip);
  const auto decision = pass(100ms);
  EXPECT_LT(decision.live / kLink, 0.6);
  EXPECT_EQ(decision.reason, IntakeLimit::kBacklog);
  EXPECT_FALSE(decision.behind);
  EXPECT_EQ(alarms, 1);
}

TEST_F(Budget, SlowsItsRequestsAndNotTheOriginsIfItIsMutedAndItsHostStumbles) {
  backlog.bytes = bytes_in(60s);
  backlog.outgrows_memory = true;
  const auto before = pass(100ms);
  ASSERT_TRUE(before.muted);
  inputs.host = kLink / 4;
  const auto after = pass(1s);
  EXPECT_EQ(after.live, before.live);
  EXPECT_EQ(after.repairs, inputs.host);
}

TEST_F(Budget, InvitesNoStreamsIntoWhatItIsStillAskingFor) {
  inputs.asking = kLink / 2;
  EXPECT_EQ(pass(10ms).live, kLink / 2);
  inputs.asking = kLink;
  EXPECT_EQ(pass(10ms).live, kLink * 0.35);
}

TEST_F(Budget, DoesNotFallBelowTheFloorForTheSakeOfRepairs) {
  inputs.asking = kLink;
  inputs.floor = kLink / 2;
  EXPECT_GT(pass(10ms).live, inputs.floor);
  inputs.floor = kLink * 2;
  EXPECT_NEAR(pass(10ms).live / kLink, 1, 1e-9);
}

TEST_F(Budget, AsksForWhatSlowerOriginsWillFreeBeforeTheMeterShowsIt) {
  pass(2s, kLink);
  inputs.asking = kLink * 0.6;
  EXPECT_EQ(pass(100ms, kLink).repairs, kLink * 0.1);
  EXPECT_NEAR(pass(400ms, kLink).repairs / kLink, 0.55, 0.02);
  EXPECT_EQ(pass(1s, kLink).repairs, kLink * 0.1) << "they have had their time, and did not slow down";
}

TEST_F(Budget, LeavesRoomAtOnceForStreamsThatItInvites) {
  inputs.planned = {};
  EXPECT_EQ(pass(1s).repairs, kLink * 0.95);
  inputs.planned = kLink;
  EXPECT_EQ(pass(10ms).repairs, kLink * 0.1);
}

TEST_F(Budget, FarBehindItMutesAtOnceAndLeavesTheOriginsOverHalfOfItsLink) {
  backlog.bytes = 3 * backlog.room_bytes;
  backlog.outgrows_memory = true;
  inputs.asking = kLink * 0.95;
  const auto decision = pass(100ms);
  EXPECT_TRUE(decision.muted);
  EXPECT_NEAR(decision.live / kLink, 0.54, 0.01);

  backlog = {.bytes = backlog.room_bytes / 4, .room_bytes = backlog.room_bytes};
  EXPECT_FALSE(pass(100ms).muted);
  EXPECT_EQ(budget.decision().live, decision.live) << "its own repairs must not push the live streams down";
}

TEST_F(Budget, LeftBehindByAQuorumItFetchesAllAndLeavesTheOriginsNearlyItsWholeLink) {
  backlog.bytes = bytes_in(2s);
  backlog.lag = {.bytes = backlog.bytes, .part = 0.05};
  inputs.asking = kLink;
  const auto decision = pass(2s);
  EXPECT_TRUE(decision.muted && decision.left_out);
  EXPECT_EQ(decision.live, kLink * 0.95);
  EXPECT_EQ(decision.repairs, kLink);

  backlog.lag.supply = kLink / 3;
  inputs.collapsed = now;
  EXPECT_EQ(pass(100ms).repairs, kLink / 3);
  EXPECT_EQ(budget.decision().live, decision.live);
}

TEST_F(Budget, DoesNotSlowTheOriginsForWhatItWasAskingAsALaggard) {
  backlog.bytes = bytes_in(2s);
  backlog.lag = {.bytes = backlog.bytes, .part = 0.05};
  inputs.asking = kLink;
  pass(2s);
  backlog.bytes = backlog.lag.bytes = 0;
  EXPECT_FALSE(pass(100ms).muted);
  EXPECT_GT(budget.decision().live / kLink, 0.89);
  backlog.bytes = backlog.lag.bytes = bytes_in(1s);
  EXPECT_FALSE(pass(1s).muted) << "the relays have left that out meanwhile";
}

// As when one of its streams is halted.
TEST_F(Budget, IsNoLaggardForALagThatItCannotFetch) {
  backlog.lag = {.bytes = bytes_in(60s), .part = 0.05};
  EXPECT_FALSE(pass(1s).muted);
}

TEST_F(Budget, AsALaggardThatGainsNothingReportsALittleLessThanItFetches) {
  backlog.bytes = bytes_in(10s);
  backlog.lag = {.bytes = backlog.bytes, .part = 0.05};
  for (int step = 0; step < 60; ++step, pass(100ms)) backlog.received_bytes += bytes_in(100ms) / 2;
  EXPECT_NEAR(budget.decision().live / kLink, 0.475, 0.02);
}

TEST_F(Budget, MutesFromTheFirstOverflowUntilTheBacklogFitsTheMemory) {
  backlog = {.bytes = bytes_in(10s), .room_bytes = bytes_in(10s), .outgrows_memory = true};
  EXPECT_FALSE(pass(1s).muted);
  ++backlog.dropped_bytes;
  const auto decision = pass(2s);
  EXPECT_TRUE(decision.muted && decision.behind);
  EXPECT_EQ(decision.repairs, kLink);
  backlog.outgrows_memory = false;
  EXPECT_FALSE(pass(100ms).muted);
  backlog.below_floor = true;
  EXPECT_TRUE(pass(100ms).muted);
}

TEST_F(Budget, BelowTheFloorAsksForMoreThanItsLinkUntilThatIsCongested) {
  backlog.below_floor = true;
  EXPECT_GT(pass(1s).repairs, kLink);
  inputs.congested = now;
  EXPECT_LT(pass(1s).repairs, kLink);
}

TEST_F(Budget, ReportsWhatFewHoldersReallySupplyIfTheBacklogDoesNotShrink) {
  backlog.bytes = bytes_in(1s);
  backlog.reaches_few = true;
  for (int step = 0; step < 60; ++step, pass(100ms)) backlog.received_bytes += bytes_in(100ms) / 10;
  EXPECT_NEAR(budget.decision().live / kLink, 0.057, 0.005);
  backlog.reaches_few = false;
  EXPECT_GT(pass(100ms).live / kLink, 0.35);
}

// As on a starved host, whose link has room.
TEST_F(Budget, ReportsWhatItReallyFetchesIfItIsMutedAndFallsFurtherBehind) {
  backlog.bytes = 3 * backlog.room_bytes;
  backlog.outgrows_memory = true;
  for (int step = 0; step < 60; ++step, pass(100ms)) {
    backlog.received_bytes += bytes_in(100ms) / 10;
    backlog.bytes += bytes_in(100ms) / 20;
  }
  EXPECT_NEAR(budget.decision().live / kLink, 0.057, 0.005);
  backlog.outgrows_memory = false;
  EXPECT_GE(pass(100ms).live / kLink, 0.35);
}

TEST_F(Budget, AfterACollapseAsksForRepairsOnlyOnceTheRelaysHaveHeard) {
  pass(1s, kLink);
  inputs.collapsed = now;
  const auto decision = pass(10ms, kLink);
  EXPECT_TRUE(decision.flooded && decision.losing && decision.urgent);
  EXPECT_EQ(decision.reason, IntakeLimit::kCollapse);
  EXPECT_EQ(decision.repairs, kLink * 0.1);
  EXPECT_GT(pass(trip * 3 / 4, kLink).repairs / kLink, 0.9);
  EXPECT_EQ(pass(2 * trip).live, kLink);
}

TEST_F(Budget, AfterACollapseHoldsTheOriginsBackWhileItIsBehindButNotForEver) {
  inputs.collapsed = now;
  backlog.bytes = bytes_in(trip);
  const auto decision = pass(3 * trip);
  EXPECT_FALSE(decision.flooded);
  EXPECT_EQ(decision.reason, IntakeLimit::kCollapse);
  EXPECT_LT(decision.live + decision.repairs, kLink);
  EXPECT_EQ(pass(7 * trip).reason, IntakeLimit::kBacklog);
}

TEST_F(Budget, InvitesNoMoreThanTheHostCanTakeAndSaysWhy) {
  inputs.host = kLink / 4;
  const auto decision = pass(1s);
  EXPECT_EQ(decision.live, inputs.host);
  EXPECT_EQ(decision.reason, IntakeLimit::kHost);
}

}  // namespace
}  // namespace tallyrun::multicast
