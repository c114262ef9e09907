#include "multicast/origin/grants.h"

#include <cmath>

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kFair = Rate::megabytes(2);

// Ann plans half of her stream through Bob and half through Carol, who is farther away. Both are just full,
// with their queues at the target. Her own relay can take next to nothing.
class TwoRelays : public testing::Test {
 protected:
  TwoRelays() {
    context.report.output = TestNode::kLink;
    context.meet(kBob, kStart, 20ms);
    context.meet(kCarol, kStart, 60ms);
    for (const MemberId relay : {kBob, kCarol}) {
      context.peer(relay).report = {.output = TestNode::kLink, .terms = RelayTerms{{kFair * 5, kFair, 1}}};
      context.peer(relay).relay_queue = target;
    }
    plan.allowance = relays.rate_announced = kFair;
    plan.relay_capacity = Rate{1};
    relays.shares = {{kBob, 0.5}, {kCarol, 0.5}};
    grants.on_plan();
  }

  // As a part of her fair rate.
  double granted() {
    grants.update(windows, 0, kStart);
    return grants.granted() / kFair;
  }

  TestContext context{3, kAnn};
  const Duration target = context.timing.relay_queue_target();
  Peer& bob = context.peer(kBob);
  Plan plan;
  RelayPlan relays;
  Relay own_relay{context, context.outbox, context.random};
  Grants::SendWindows windows;
  Grants grants{context, plan, relays, own_relay};
};

TEST_F(TwoRelays, GrantThePlanWhileTheirQueuesAreAtTheTarget) { EXPECT_NEAR(granted(), 1, 0.001); }

TEST_F(TwoRelays, AShortQueueRaisesAGrantAndALongOneLowersIt) {
  const double step = ratio(target, context.timing.grant_response());
  bob.relay_queue = 0s;
  EXPECT_NEAR(granted(), 0.5 + 0.5 * std::exp(step), 0.001);
  bob.relay_queue = 2 * target;
  EXPECT_NEAR(granted(), 0.5 + 0.5 * std::exp(-step), 0.001);
}

TEST_F(TwoRelays, APenaltyCountsLikeAQueueButNoGrantFallsToNothing) {
  bob.relay_penalty = 1h;
  EXPECT_GT(granted(), 0.5);
  EXPECT_LT(granted(), 0.51);
}

TEST_F(TwoRelays, AnOverbookedRelayIsSharedInProportionToThePlans) {
  bob.report.terms->pressure = 2;
  EXPECT_NEAR(granted(), 0.75, 0.001);
}

TEST_F(TwoRelays, ARelayThatOffersNothingIsNotUsed) {
  bob.report.terms->spare = Rate{};
  EXPECT_NEAR(granted(), 0.5, 0.001);
  EXPECT_EQ(grants.quickest(kStart), kCarol);
}

TEST_F(TwoRelays, AStreamThatIsNotAnnouncedYetGetsLessWhileItsBytesStayUnconfirmed) {
  relays.rate_announced = Rate{};
  const double at_first = granted();
  EXPECT_GT(at_first, 0.1);
  EXPECT_LT(at_first, 1);
  windows.emplace(kBob, SendWindow{0}).first->second.on_handed({0, Slice::adopt(Bytes(1 << 20))}, kStart);
  EXPECT_LT(granted(), 0.75 * at_first);
}

TEST_F(TwoRelays, AStreamThatIsNotAnnouncedYetGrowsWithWhatAnUnqueuedRelayConfirms) {
  relays.rate_announced = Rate{};
  bob.report.terms->pressure = 0;
  const double queued = granted();
  bob.relay_queue = 0s;
  const double unqueued = granted();

  SendWindow& window = windows.emplace(kBob, SendWindow{0}).first->second;
  SendWindow::Returned returned;
  window.on_handed({0, Slice::adopt(Bytes(30'000))}, kStart - 40ms);
  window.on_receipt({.seen_end = 1, .done_end = 1}, context.timing, returned, kStart);
  EXPECT_GT(granted(), 3 * unqueued);
  EXPECT_LT(window.confirmed(kStart + 1s), Rate{1});
  bob.relay_queue = target;
  EXPECT_NEAR(granted(), queued, 0.001);
}

TEST_F(TwoRelays, AmongLongBlocksTheCoarserRelayIsLeftHeadroom) {
  bob.report.output = Rate::megabits(1);
  bob.relay_queue = 2 * bob.report.output.time_for(3 * context.datagram_payload());  // his target
  EXPECT_NEAR(granted(), 1, 0.001);
  grants.update(windows, kFair.bytes_in(1s), kStart);
  EXPECT_EQ(grants.shortest_of(kFair), kBob);
  EXPECT_EQ(grants.shortest_of(kFair * 0.9), kBob);
  EXPECT_NEAR(grants.granted() / kFair, 1, 0.03);
}

TEST_F(TwoRelays, TheNearerIsQuickestUntilItHasHadMoreThanItsGrant) {
  granted();
  EXPECT_EQ(grants.quickest(kStart), kBob);
  grants.charge(kBob, (kFair / 2).bytes_in(30ms), kStart);
  EXPECT_EQ(grants.quickest(kStart), kCarol);
  EXPECT_EQ(grants.quickest(kStart + 30ms), kBob);
}

TEST_F(TwoRelays, WhileTheNetworkHasRoomAUsuallyLongQueueOutweighsOneShortOne) {
  bob.relay_queue = 3 * target;
  granted();
  bob.relay_queue = 0s;
  granted();
  EXPECT_EQ(grants.quickest(kStart), kBob);
  relays.has_room = true;
  EXPECT_EQ(grants.quickest(kStart), kCarol);
}

}  // namespace
}  // namespace tallyrun::multicast
