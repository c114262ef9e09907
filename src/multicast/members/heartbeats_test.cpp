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

TEST(HeartbeatPeriod, GrowsWithTheNetworkButNoTinyLinkDrawsItOutFar) {
  EXPECT_EQ(heartbeat_period(60, Rate::megabits(100)), 250ms);
  EXPECT_EQ(heartbeat_period(60, Rate{}), 600ms);
  EXPECT_EQ(heartbeat_period(1000, Rate::megabits(1)), 5s);
}

}  // namespace
}  // namespace tallyrun::multicast
