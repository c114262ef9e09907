#include "multicast/members/heartbeats.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

class HeartbeatsOfBob : public testing::Test {
 protected:
  HeartbeatsOfBob() {
    router.on_group();
    heartbeats.on_group();
  }

  bool counts(const Heartbeat& heartbeat, bool direct) {
    if (heartbeats.on_heartbeat(kBob, heartbeat, direct, now) == Heartbeats::News::kStale) return false;
    context.peer(kBob).on_heartbeat(heartbeat, true, now);
    return true;
  }
  bool direct(std::uint32_t run, std::uint64_t serial) { return counts({run, serial}, true); }
  bool carried(std::uint32_t run, std::uint64_t serial) { return counts({run, serial}, false); }

  const Heartbeat& next_to_bob() {
    for (int turn = 0; turn < 2; ++turn) heartbeats.poll(now += 1s);
    return last_sent;
  }

  Instant now = kStart;
  TestContext context{2, kAnn};
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  Heartbeat last_sent;
  Heartbeats heartbeats{context,
                        router,
                        context.outbox,
                        context.random,
                        [this](const Peer&, Heartbeat& heartbeat, Instant) { last_sent = heartbeat; },
                        now};
};

TEST_F(HeartbeatsOfBob, StayOldAfterAFalseSerialButBobIsToldWhatToSkip) {
  EXPECT_TRUE(direct(1, 5000));
  now += 1min;
  EXPECT_FALSE(direct(1, 6));
  EXPECT_EQ(decode_heartbeat(encode(next_to_bob()))->serial_awaited, 5000);
  EXPECT_TRUE(direct(1, 5001));
  EXPECT_EQ(next_to_bob().serial_awaited, 0);
}

// Once Bob was told the serial of the false run, and so stayed unheard for good.
TEST_F(HeartbeatsOfBob, TellHimWhatToSkipInHisOwnRunAfterAFalseOne) {
  EXPECT_TRUE(carried(1, 5000));
  EXPECT_TRUE(carried(2, 7));
  now += 1min;
  EXPECT_FALSE(carried(1, 8));
  EXPECT_TRUE(carried(1, next_to_bob().serial_awaited + 1));
}

TEST_F(HeartbeatsOfBob, CountAgainAfterTheHighestSerial) {
  EXPECT_TRUE(direct(1, UINT64_MAX));
  EXPECT_TRUE(direct(1, 6));
}

TEST_F(HeartbeatsOfBob, MakeOursSkipPastWhatHeAwaits) {
  EXPECT_TRUE(counts({.run = 1, .serial = 1, .serial_awaited = 5000}, true));
  EXPECT_GT(next_to_bob().serial, 5000);
}

TEST_F(HeartbeatsOfBob, NeverGoBackWithinARun) {
  EXPECT_TRUE(direct(1, 5));
  EXPECT_FALSE(carried(1, 5));
  EXPECT_FALSE(direct(1, 4));
  EXPECT_TRUE(carried(1, 6));
}

TEST_F(HeartbeatsOfBob, FromARunThatItHasLeftAreIgnoredWhileItIsHeardFrom) {
  EXPECT_TRUE(direct(1, 5));
  EXPECT_TRUE(direct(2, 1));
  EXPECT_FALSE(carried(1, 6));
  EXPECT_FALSE(direct(1, 7));
  now += context.timing.liveness();
  EXPECT_TRUE(direct(1, 8));
}

TEST_F(HeartbeatsOfBob, AreNotShutOutByAForwarderThatReplaysAnOldRun) {
  EXPECT_TRUE(direct(2, 1));
  EXPECT_TRUE(carried(1, 100));
  EXPECT_TRUE(direct(2, 2));
  EXPECT_FALSE(carried(1, 101));
}

TEST_F(HeartbeatsOfBob, DoNotGoBackWithinARunByWayOfAnother) {
  EXPECT_TRUE(carried(2, 50));
  EXPECT_TRUE(carried(1, 100));
  now += context.timing.liveness();
  EXPECT_FALSE(carried(2, 40));
  EXPECT_TRUE(carried(2, 51));
}

TEST(Heartbeats, ReachEveryPeerOnceAPeriod) {
  TestNode ann{30};
  ann.trains.clear();
  ann.run(10 * ann.node.heartbeat_period());
  for (std::size_t peer = 1; peer < 30; ++peer)
    EXPECT_NEAR(ann.sent_to<ControlMessage>(member_at(peer)).size(), 10, 1);
}

TEST(Heartbeats, OfAHubAmongManyReachASilentMemberTwiceAPeriod) {
  TestContext context{200, kAnn};
  context.report.terms.emplace();
  context.timing.heartbeat = 1s;
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  router.on_group();
  std::map<MemberId, int> sent;
  Heartbeats heartbeats{context,
                        router,
                        context.outbox,
                        context.random,
                        [&](const Peer& to, Heartbeat&, Instant) { ++sent[to.id]; },
                        kStart};
  heartbeats.on_group();
  context.peer(kBob).heard = kStart;
  for (Instant now = kStart; now < kStart + 3s; now += 10ms) heartbeats.poll(now);
  EXPECT_EQ(sent[kBob], 3);
  EXPECT_EQ(sent[kCarol], 6);
}

// Ann and Bob are ordinary members among a thousand, and hear each other.
class ALull : public testing::Test {
 protected:
  ALull() {
    context.timing.heartbeat = 5s;
    context.report.downlink = context.report.intake = TestNode::kLink;
    for (Peer& peer : context.peers) peer.votes = false;
    router.on_group();
    heartbeats.on_group();
    EXPECT_EQ(sent_in(8), 8);
    sent_in(4);
  }

  int sent_in(int rounds) {
    sent = 0;
    for (const Instant end = now + rounds * 5s; now < end; now += 250ms) {
      context.peer(kBob).heard = now;
      context.peer(kBob).on_heartbeat(from_bob, true, now);
      heartbeats.poll(now);
    }
    return sent;
  }

  Instant now = kStart;
  TestContext context{1000, kAnn};
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  Heartbeat from_bob;
  int sent = 0;
  bool told_of_lull = false;
  Heartbeats heartbeats{context,
                        router,
                        context.outbox,
                        context.random,
                        [this](const Peer& to, Heartbeat& heartbeat, Instant) {
                          if (to.id != kBob) return;
                          ++sent;
                          told_of_lull = decode_heartbeat(encode(heartbeat))->in_lull;
                        },
                        now};
};

TEST_F(ALull, LeavesOneHeartbeatInSix) {
  EXPECT_EQ(sent_in(24), 4);
  EXPECT_TRUE(told_of_lull);
}

TEST_F(ALull, EndsOnceEitherIsAHubOrAVoterOrOverdue) {
  const auto expect_ended_by = [&](auto& state, auto value) {
    const auto before = std::exchange(state, value);
    EXPECT_EQ(sent_in(12), 12);
    EXPECT_FALSE(told_of_lull);
    state = before;
    sent_in(12);
    EXPECT_TRUE(told_of_lull);
  };
  for (Report* report : {&context.report, &from_bob.report}) {
    expect_ended_by(report->terms, RelayTerms{});
    expect_ended_by(report->overdue, true);
  }
  for (const MemberId member : {kAnn, kBob}) expect_ended_by(context.peer(member).votes, true);
}

TEST_F(ALull, EndsWhenThePeerRestarts) {
  heartbeats.on_heartbeat(kBob, {.run = 2, .serial = 1}, false, now);
  EXPECT_EQ(sent_in(8), 8);
}

TEST_F(ALull, DoesNotHoldBackWhatChangesThePlan) {
  for (int round = 0; round < 6; ++round) {
    context.report.intake = context.report.intake / 2;
    EXPECT_EQ(sent_in(1), 1);
    context.report.demand = round % 2 == 0 ? TestNode::kLink / 100 : Rate{};
    EXPECT_EQ(sent_in(1), 1);
  }
}

TEST_F(ALull, KeepsAMemberAliveThroughTwoLostHeartbeatsButNotForALease) {
  context.peer(kBob).on_heartbeat({.in_lull = true}, true, now);
  EXPECT_TRUE(context.is_live(context.peer(kBob), now + 90s));
  EXPECT_FALSE(context.is_live(context.peer(kBob), now + 100s));
  context.peer(kBob).on_heartbeat({}, true, now);
  EXPECT_FALSE(context.is_live(context.peer(kBob), now + 21s));
}

TEST(HeartbeatPeriod, GrowsWithTheNetworkButNoTinyLinkDrawsItOutFar) {
  EXPECT_EQ(heartbeat_period(60, Rate::megabits(100)), 250ms);
  EXPECT_EQ(heartbeat_period(60, Rate{}), 600ms);
  EXPECT_EQ(heartbeat_period(1000, Rate::megabits(1)), 5s);
}

}  // namespace
}  // namespace tallyrun::multicast
