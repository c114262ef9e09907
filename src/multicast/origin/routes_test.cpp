#include "multicast/origin/routes.h"

#include <cmath>

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kFair = Rate::megabytes(2), kRelay = kFair * 2;

// Ann is no hub. She can send through Bob, or through Carol, who is 20 ms farther away. Others keep both just
// full, with their queues at the target.
class TwoRelays : public testing::Test {
 protected:
  TwoRelays() {
    context.report.uplink = context.report.downlink = TestNode::kLink;
    context.meet(kBob, kStart, 20ms);
    context.meet(kCarol, kStart, 60ms);
    for (Peer* relay : {&bob, &carol}) relay->report = {.terms = RelayTerms{kRelay}};
    set_queues(target);
    plan.copies = 19;
    plan.allowance = relays.rate_announced = kFair;
  }

  void set_queues(Duration queue) {
    for (Peer* relay : {&bob, &carol}) relay->on_relay_state({queue, 1}, kStart);
  }
  // As a part of her fair rate.
  double admitted() {
    routes.update(windows, 0, kStart);
    return routes.rate() / kFair;
  }
  // Returns how many of its bytes Bob gets.
  double send_block(int bytes) {
    constexpr int kChunk = 1000;
    routes.update(windows, bytes, kStart);
    double bobs = 0;
    for (int sent = 0; sent < bytes; sent += kChunk) {
      const MemberId relay = routes.quickest();
      routes.charge(relay, kChunk);
      bobs += relay == kBob ? kChunk : 0;
    }
    return bobs;
  }

  TestContext context{20, kAnn};
  const Duration target = context.timing.relay_queue_least();
  Peer& bob = context.peer(kBob);
  Peer& carol = context.peer(kCarol);
  Plan plan;
  RelayPlan relays;
  Relay own_relay{context, context.outbox, context.random};
  Routes::SendWindows windows;
  Routes routes{context, plan, relays, own_relay, context.random};
};

TEST_F(TwoRelays, TheFairRateIsAdmittedWhileTheMeanQueueIsAtItsTarget) {
  EXPECT_NEAR(admitted(), 1, 0.01);
  bob.relay_queue = 0s;
  carol.relay_queue = 2 * target;
  EXPECT_NEAR(admitted(), 1, 0.01);
}

TEST_F(TwoRelays, OneThatHasMissedAHeartbeatIsAvoidedUntilItIsHeard) {
  constexpr double kBlockBytes = 1e6;
  const Instant now = kStart + 2 * context.timing.heartbeat;
  carol.heard = now;
  routes.update(windows, kBlockBytes, now);
  EXPECT_EQ(routes.quickest(), kCarol);
  EXPECT_EQ(routes.surest(), kCarol);
  bob.heard = now;
  routes.update(windows, kBlockBytes, now);
  EXPECT_EQ(routes.surest(), kBob);
}

TEST_F(TwoRelays, ShortQueuesRaiseTheRateAndLongOnesLowerItButNotToNothing) {
  const double step = ratio(target, context.timing.rate_response());
  set_queues(0s);
  EXPECT_NEAR(admitted(), std::exp(step), 0.01);
  set_queues(2 * target);
  EXPECT_NEAR(admitted(), std::exp(-step), 0.01);
  set_queues(1min);
  EXPECT_GT(admitted(), 0.001);
  EXPECT_LT(admitted(), 0.01);
}

TEST_F(TwoRelays, NoQueueThatAVastRelayClaimsTakesTheRateBelowAFifth) {
  bob.report.terms->capacity = Rate{1e12};
  for (Duration queue = 10ms; queue < 1min; queue *= 2) {
    bob.relay_queue = queue;
    EXPECT_GT(admitted(), 0.2) << to_seconds(queue);
  }
  EXPECT_EQ(send_block(100'000), 0);
}

TEST_F(TwoRelays, OneThatOffersNothingOrIsShunnedIsNotUsed) {
  bob.report.terms->capacity = Rate{};
  EXPECT_EQ(send_block(1'000'000), 0);
  context.conduct.of(kCarol).shun_until(kStart + 1s);
  admitted();
  EXPECT_EQ(routes.quickest(), kAnn);
}

TEST_F(TwoRelays, LongerQueuesPutABlockOffForLongerButNoLiarsDoesForLong) {
  set_queues(0s);
  admitted();
  EXPECT_EQ(routes.hold(), 0s);
  set_queues(100ms);
  admitted();
  EXPECT_GT(routes.hold(), 100ms);
  set_queues(1min);
  admitted();
  EXPECT_LT(routes.hold(), 2 * context.timing.round_trip_max);
}

TEST_F(TwoRelays, ASmallOneThatWeHaveKeptBusyIsPreferredToANearerOne) {
  constexpr Rate kSmall = Rate::megabytes(0.012);
  Instant now = kStart;
  for (int step = 0; step < 40; ++step, now += 100ms) {
    context.neighbours.clear();
    context.meet(kBob, now, 20ms);
    context.meet(kCarol, now, 60ms);
    for (Peer* relay : {&bob, &carol}) {
      relay->report.terms->capacity = kSmall;
      relay->on_relay_state({target + (relay == &carol ? 40ms : 0ms), 1}, now);
    }
    routes.update(windows, 0, now);
    if (step < 37) routes.charge(kCarol, kSmall.bytes_in(100ms));
  }
  EXPECT_EQ(routes.quickest(), kCarol);
}

TEST_F(TwoRelays, APenaltyRepelsLikeAQueue) {
  bob.relay_penalty = 550ms;
  EXPECT_EQ(send_block(100'000), 0);
}

TEST_F(TwoRelays, AStreamThatIsNotAnnouncedYetGrowsWithWhatUnqueuedRelaysConfirm) {
  relays.rate_announced = Rate{};
  const double queued = admitted();
  EXPECT_GT(queued, 0.1);
  EXPECT_LT(queued, 0.3);
  set_queues(0s);
  const double unqueued = admitted();

  SendWindow& window = windows.emplace(kBob, SendWindow{0}).first->second;
  SendWindow::Returned returned;
  window.on_handed({0, Slice::adopt(Bytes(30'000))}, kStart - 40ms);
  window.on_receipt({.seen_end = 1, .done_end = 1}, context.timing, returned, kStart);
  EXPECT_GT(admitted(), 3 * unqueued);
  EXPECT_LT(window.confirmed(kStart + 1s), Rate{1});
  set_queues(target + 5ms);
  EXPECT_NEAR(admitted(), queued, 0.01);
}

TEST_F(TwoRelays, ALargeBlockSpillsOverToTheFartherAndTheSharesShowIt) {
  const double bobs = send_block(2'000'000) / 2e6;
  EXPECT_GT(bobs, 0.5);
  EXPECT_LT(bobs, 0.8);
  EXPECT_NEAR(routes.share_of(kBob), bobs, 1e-6);
  EXPECT_NEAR(routes.share_of(kCarol), 1 - bobs, 1e-6);
}

TEST_F(TwoRelays, AUsuallyLongQueueOutweighsOneShortOne) {
  bob.relay_queue = 5 * target;
  admitted();
  bob.relay_queue = 0s;
  EXPECT_EQ(send_block(100'000), 0);
}

// Bob's queue is so much shorter that he could take the whole block, but all other origins see that too.
TEST_F(TwoRelays, AnOriginLeavesMostOfAShortQueueToTheOthers) {
  admitted();
  bob.relay_queue = target - 10ms;
  ASSERT_GT(kRelay.bytes_in(30ms), 100'000);
  double bobs = 0;
  for (int origin = 0; origin < 100; ++origin) {
    Routes its{context, plan, relays, own_relay, context.random};
    its.update(windows, 100'000, kStart);
    for (int chunk = 0; chunk < 100; ++chunk) its.charge(its.quickest(), 1000);
    bobs += its.share_of(kBob) / 100;
  }
  EXPECT_GT(bobs, 0.5);
  EXPECT_LT(bobs, 0.95);
}

}  // namespace
}  // namespace tallyrun::multicast
