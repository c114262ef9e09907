#include "multicast/planning/host_controller.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kLink = TestNode::kLink;

// A hub among sixty. The others send what it says that it can take, and it sends what it can afford.
class AHost : public testing::Test {
 protected:
  AHost() {
    context.report.downlink = kLink;
    context.report.terms.emplace();
  }

  // In every turn it reads a datagram this much later than it meant to.
  void run(Duration span, Duration late) {
    for (const Instant end = now + span; now < end;) {
      const Instant meant = std::max(now + 1ms, host.pace().gather_until);
      carry(meant + late - now);
      host.on_datagram(std::exchange(now, meant + late) + 1ms, meant + late);
      context.timing.lateness_of_hubs = is_alone_late ? 0s : host.leeway().lateness;
      host.poll(shallow, now);
      host.end_turn(/*has_sent=*/false, now);
      if (now < heartbeat_due) continue;
      heartbeat_due = now + context.timing.heartbeat;
      host.judge(received, sent, now);
      output_least = std::min(output_least, host.output());
      intake_least = std::min(intake_least, host.intake());
    }
  }
  void carry(Duration span) {
    Report& own = context.report;
    own.uplink_used = std::min({load, host.output(), use_reported_max});
    sent += static_cast<std::uint64_t>(std::min(load, host.output()).bytes_in(span));
    own.downlink_used = std::min(load, host.intake());
    received += static_cast<std::uint64_t>(own.downlink_used.bytes_in(span));
    unstored += own.downlink_used.bytes_in(span);
    const double stored = std::min(unstored, disk.bytes_in(span));
    host.on_stored(static_cast<std::size_t>(stored), disk.time_for(unstored -= stored), now);
  }

  TestContext context{60, kAnn};
  const Timing& timing = context.timing;
  HostController host{context};
  Rate load = kLink / 2, disk = kUnlimited, use_reported_max = kUnlimited;
  Rate output_least = kUnlimited, intake_least = kUnlimited;
  bool shallow = false, is_alone_late = false;
  Instant now = kStart, heartbeat_due = kStart;
  std::uint64_t received = 0, sent = 0;
  double unstored = 0;
};

TEST_F(AHost, ThatIsPunctualIsLeftAloneHoweverLongItChoosesToGather) {
  context.set_group(group_of(1000, kAnn));
  context.report.terms.reset();
  load = Rate::megabits(1);
  run(10s, 1ms);
  EXPECT_EQ(host.leeway().gather, timing.gather_max(false) / 3);
  EXPECT_EQ(host.leeway().stretch, 1);
  EXPECT_EQ(std::min({host.output(), host.intake(), host.retry_rate()}), kUnlimited);
}

TEST_F(AHost, ThatIsNoHubGathersLongerOnlyWhenFarMoreTimeIsLostAnyway) {
  context.set_group(group_of(1000, kAnn));
  context.report.terms.reset();
  load = Rate::megabits(1);
  run(10s, timing.lateness_tolerated());
  EXPECT_EQ(host.leeway().gather, timing.gather_max(false));
  context.timing.lateness_of_hubs = 1s;
  host.poll(shallow, now + 100ms);
  EXPECT_EQ(host.leeway().gather, timing.round_trip_max);
}

TEST_F(AHost, ThatWasPausedOnceDoesNotCountAsLate) {
  run(1s, 0s);
  run(1ms, 5s);
  for (int spans = 0; spans < 20; ++spans) {
    run(100ms, 0s);
    EXPECT_EQ(std::min({host.output(), host.intake(), host.retry_rate()}), kUnlimited);
  }
  EXPECT_EQ(host.leeway().stretch, 1);
}

TEST_F(AHost, ThatIsLateSavesWorkAndRelaysLessBeforeItSlowsTheOrigins) {
  run(5s, timing.lateness_harmful() / 2);
  EXPECT_GT(host.leeway().turn, 2 * timing.turn_usual());
  EXPECT_GT(host.leeway().stretch, 2);
  EXPECT_LT(output_least, load / 2);
  EXPECT_EQ(intake_least, kUnlimited);
  run(5s, timing.lateness_harmful() * 4);
  EXPECT_LT(intake_least, load / 2);
}

TEST_F(AHost, ThatStallsNowAndThenSendsAheadButSavesNoWork) {
  for (int stalls = 0; stalls < 20; ++stalls) {
    run(1ms, 15ms);
    run(500ms, 0s);
  }
  EXPECT_GT(host.leeway().lateness, 13ms);
  EXPECT_GT(host.leeway().uplink_slack, 6ms);
  EXPECT_EQ(host.leeway().turn, timing.turn_usual());
  EXPECT_EQ(host.leeway().stretch, 1);
  run(2s, 15ms);
  EXPECT_GT(host.leeway().turn, 2 * timing.turn_usual());
  EXPECT_GT(host.leeway().stretch, 2);
}

TEST_F(AHost, ThatStallsInEverySpanSendsThatFarAheadAndNoLess) {
  context.set_group(group_of(12, kAnn));
  context.timing.round_trip_max = Timing::kRoundTripMin;
  load = Rate::megabits(10'000);
  context.report.uplink = context.report.downlink = load;
  for (int stalls = 0; stalls < 100; ++stalls) {
    run(1ms, 18ms);
    run(60ms, 0s);
  }
  EXPECT_GT(host.leeway().uplink_slack, 17ms);
  EXPECT_EQ(output_least, kUnlimited);
  shallow = true;
  run(100ms, 0s);
  EXPECT_EQ(host.leeway().uplink_slack, 0s);
}

TEST_F(AHost, ThatIsPunctualStillSavesWorkForHubsThatAreVeryLate) {
  run(1s, 0s);
  context.timing.lateness_of_hubs = 2 * timing.lateness_tolerated();
  host.poll(shallow, now + 100ms);
  EXPECT_EQ(host.leeway().stretch, 4);
}

TEST_F(AHost, ThatIsBrieflyLateAsItsLoadBeginsSendsOnlyALittleLess) {
  context.set_group(group_of(12, kAnn));
  use_reported_max = load / 4;  // the average has only begun to rise
  run(1s, timing.lateness_tolerated() * 3 / 2);
  EXPECT_LT(output_least, kUnlimited);
  EXPECT_GT(output_least, load * 0.8);
}

// A few busy programs beside it would make it as late whatever it sent.
TEST_F(AHost, ThatAloneIsALittleLateGivesNothingAway) {
  is_alone_late = true;
  run(10s, timing.lateness_tolerated() * 3 / 4);
  EXPECT_EQ(host.leeway().stretch, 1);
  EXPECT_EQ(std::min(host.output(), host.intake()), kUnlimited);
}

TEST_F(AHost, ThatAloneStandsStillButCatchesUpKeepsItsTurnsAndItsUplink) {
  is_alone_late = true;
  run(10s, timing.lateness_tolerated() * 3);
  EXPECT_EQ(host.leeway().turn, timing.turn_usual());
  EXPECT_EQ(output_least, kUnlimited);
}

TEST_F(AHost, ThatAloneFallsBehindItsWorkSavesSomeAndSendsLess) {
  for (; now < kStart + 2s; now += 1ms) {
    carry(1ms);
    host.on_datagram(now - 50ms, now);
    host.poll(shallow, now);
    host.judge(received, sent, now);
  }
  EXPECT_GT(host.leeway().turn, 2 * timing.turn_usual());
  EXPECT_LT(host.output(), load);
}

TEST_F(AHost, AmongFewThatAreAllALittleLateSendsLessButTakesInAll) {
  context.set_group(group_of(12, kAnn));
  run(10s, timing.lateness_tolerated() * 3 / 4);
  EXPECT_LT(output_least, kUnlimited);
  EXPECT_EQ(intake_least, kUnlimited);
}

// That is the longest wait of thousands, on a machine with a quarter of its cores idle.
TEST_F(AHost, AmongFewThatAreAllAsLateAsUsualGivesNothingAway) {
  context.set_group(group_of(12, kAnn));
  run(1s, timing.lateness_tolerated());
  run(2s, 0s);
  output_least = kUnlimited;
  run(2s, timing.lateness_usual());
  EXPECT_EQ(output_least, kUnlimited);
}

TEST_F(AHost, ThatTakesTurnAfterTurnIsLateByTheAgeOfItsBacklog) {
  for (; now < kStart + 2s; now += 1ms) {
    host.on_datagram(now - 500ms, now);
    host.poll(shallow, now);
    host.end_turn(/*has_sent=*/true, now);
  }
  EXPECT_GT(host.leeway().lateness, 400ms);
}

// Little comes to a host whose intake is limited, so none of it need have come just before a turn.
TEST_F(AHost, AmongFewTakesInAllIfItCatchesUpInEveryTurnHoweverLate) {
  context.set_group(group_of(5, kAnn));
  run(10s, timing.lateness_harmful() * 3);
  EXPECT_EQ(intake_least, kUnlimited);
}

TEST_F(AHost, AmongFewTakesInLessIfItNeverCatchesUp) {
  context.set_group(group_of(5, kAnn));
  for (; now < kStart + 1s; now += 1ms) {
    carry(1ms);
    host.on_datagram(now - 500ms, now);
    host.poll(shallow, now);
    host.judge(received, sent, now);
  }
  EXPECT_LT(host.intake(), load);
}

TEST_F(AHost, RetriesTheLessTheLaterItIs) {
  Rate before = kUnlimited;
  for (const Duration late : {30ms, 60ms, 120ms, 240ms}) {
    run(2s, late);
    EXPECT_LT(host.retry_rate(), std::exchange(before, host.retry_rate()) * 0.7);
  }
  EXPECT_LT(host.pace().dial_share, 0.1);
}

// The cause may be another program.
TEST_F(AHost, ThatIsLateForGoodNeverShutsAndOpensSoonAfterwards) {
  run(60s, 1s);
  EXPECT_GT(host.output(), kLink / 10);
  EXPECT_GT(std::min(host.intake(), host.retry_rate()), Rate{});
  run(15s, 0s);
  EXPECT_EQ(std::min({host.output(), host.intake(), host.retry_rate()}), kUnlimited);
}

// It is as late whatever it sends, so its limits buy nothing.
TEST_F(AHost, DoesNotKeepThrottlingItselfForAnotherProgramsWork) {
  run(120s, timing.lateness_harmful() * 2);
  EXPECT_GE(std::min(host.output(), host.intake()), load);
}

TEST_F(AHost, BesideAProgramThatComesInFitsCarriesNearlyEverything) {
  for (const Duration usual : {10ms, 40ms, 100ms, 400ms}) {
    Random random{1};
    const auto run_in_fits = [&](Duration span) {
      Rate least_sum;
      int count = 0;
      for (const Instant end = now + span; now < end; ++count) {
        run(500ms, usual / 2 + random.up_to(usual));
        least_sum += std::min({host.output(), host.intake(), load});
      }
      return least_sum / count;
    };
    run_in_fits(30s);
    EXPECT_GT(run_in_fits(120s) / load, 0.9) << to_seconds(usual);
    run(3min, 0s);
  }
}

TEST_F(AHost, HeedsItsLatenessAgainOnceTheOtherProgramHasEnded) {
  run(30s, 200ms);
  run(3min, 0s);
  run(2s, timing.lateness_harmful() / 2);
  EXPECT_LT(host.output(), load);
}

TEST_F(AHost, BesideAnotherProgramStillKeepsASlowDisksQueueShort) {
  run(20s, 30ms);
  disk = load / 10;
  run(30s, 30ms);
  for (int seconds = 0; seconds < 600; ++seconds) {
    run(1s, 30ms);
    ASSERT_LT(disk.time_for(unstored), 2 * timing.round_trip_max) << seconds;
  }
}

// Its limits start from what it carried, which was next to nothing.
TEST_F(AHost, AmongAThousandThatWasLateWhileIdleOpensWithinTwoHeartbeats) {
  context.timing.heartbeat = 5s;
  load = {};
  run(11s, timing.lateness_harmful() * 2);
  ASSERT_LT(host.intake(), kLink / 100);
  load = kLink / 2;
  run(15s, 0s);
  EXPECT_GT(host.intake(), load);
}

TEST_F(AHost, WithASlowDiskTakesInWhatThatCanStoreAndKeepsItsQueueShort) {
  disk = load / 5;
  run(20s, 0s);
  const std::uint64_t before = received;
  for (int seconds = 0; seconds < 20; ++seconds) {
    run(1s, 0s);
    EXPECT_LT(disk.time_for(unstored), timing.round_trip_max);
  }
  EXPECT_GT(static_cast<double>(received - before), disk.bytes_in(20s) * 0.9);
}

TEST_F(AHost, TakesEverythingAgainSoonAfterItsDiskHasStalled) {
  run(1s, 0s);
  disk = load / 4;
  run(1s, 0s);
  EXPECT_LT(host.intake(), load / 2);
  disk = kUnlimited;
  run(2s, 0s);
  EXPECT_GT(host.intake(), load);
}

TEST_F(AHost, SendsAheadOnlyALittleAndNotAtAllIntoAShallowBuffer) {
  run(2s, 50ms);
  EXPECT_EQ(host.leeway().turn, 12ms);
  EXPECT_EQ(host.leeway().uplink_slack, Duration(300ms) / 14 - 12ms);
  shallow = true;
  run(1s, 50ms);
  EXPECT_EQ(host.leeway().turn, 3ms);
  EXPECT_EQ(host.leeway().uplink_slack, 0s);
}

TEST_F(AHost, ThatIsPunctualTakesShortTurnsAndSendsNothingAhead) {
  run(2s, 0s);
  EXPECT_EQ(host.leeway().turn, 3ms);
  EXPECT_EQ(host.leeway().uplink_slack, 0s);
  context.timing.round_trip_max = 100ms;
  run(1s, 0s);
  EXPECT_EQ(host.leeway().turn, Timing::kTurnMin);
}

TEST_F(AHost, OnAFastLinkKeepsItsTurnsShortHoweverLateItIs) {
  load = Rate::megabits(10'000);
  context.report.uplink = context.report.downlink = load;
  run(1s, 50ms);
  EXPECT_EQ(host.leeway().turn, Timing::kTurnMin);
}

TEST_F(AHost, OnAFastLinkSendsNoFurtherAheadThanOnASlowOne) {
  run(2s, 50ms);
  const Duration on_slow_link = host.leeway().uplink_slack;
  context.report.uplink = context.report.downlink = load = Rate::megabits(10'000);
  run(1s, 50ms);
  EXPECT_EQ(host.leeway().uplink_slack, on_slow_link);
}

TEST_F(AHost, AmongFewMembersKeepsItsRoundsShort) {
  context.set_group(group_of(8, kAnn));
  run(2s, 50ms);
  EXPECT_EQ(host.leeway().stretch, 1);
}

TEST_F(AHost, LetsNoHeavyTrafficPileUpInItsSocket) {
  load = Rate::megabits(10'000);
  run(1s, 0s);
  EXPECT_EQ(host.leeway().gather, Timing::kTurnMin);
}

TEST_F(AHost, HandlesALoneDatagramAtOnce) {
  for (; now < kStart + 5s; now += 1s) {
    host.on_datagram(now, now);
    host.end_turn(/*has_sent=*/true, now);
    EXPECT_LT(std::max(host.pace().turn_until, host.pace().gather_until), now);
  }
}

}  // namespace
}  // namespace tallyrun::multicast
