#include "multicast/origin/gate.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kRate = Rate::megabytes(1);

// Ann's relays have room, so the plan's ceiling is her rate.
class Admitting : public testing::Test {
 protected:
  Admitting() { allow(kRate); }

  void allow(Rate rate) {
    context.report.output = plan.relay_capacity = TestNode::kLink;
    plan.allowance = plan.ceiling = relays.rate_announced = rate;
    dispatcher.on_plan(now);
  }
  // Of a client that always has more, as a part of kRate.
  double admitted_in(Duration span) {
    double bytes = 0;
    for (const Instant end = now + span; now < end; now += 1ms) {
      for (Admission next; (next = gate.admission(0, now)).opens_at <= now; bytes += next.block_bytes)
        gate.on_admitted(next.block_bytes, next.block_bytes / batch_bytes, now);
    }
    return bytes / kRate.bytes_in(span);
  }
  void offer(Rate rate, Duration span) {
    for (const Instant end = now + span; now < end;) gate.on_offered(rate.bytes_in(10ms), now += 10ms);
  }

  std::size_t batch_bytes = 1000;
  Instant now = kStart;
  TestContext context{3, kAnn};
  Plan plan;
  RelayPlan relays;
  Relay relay{context, context.outbox, context.random};
  Dispatcher dispatcher{context, plan, relays, relay, context.outbox, context.conduct, context.random};
  Gate gate{context, plan, dispatcher, context.random};
};

TEST_F(Admitting, FollowsTheRate) {
  EXPECT_NEAR(admitted_in(10s), 1, 0.01);
  allow(kRate / 3);
  EXPECT_NEAR(admitted_in(10s), 1.0 / 3, 0.01);
}

TEST_F(Admitting, GivesTinyBatchesOnlyTheStreamsShareOfTheSignatureChecks) {
  plan.output_each = plan.intake_least = kRate * 10;
  EXPECT_NEAR(admitted_in(10s), 1, 0.01);
  batch_bytes = 100;
  EXPECT_NEAR(admitted_in(10s), 0.24, 0.01);  // a tenth of a core's 24,000 a second
  plan.checks_least = Rate{60'000};
  EXPECT_NEAR(admitted_in(10s), 0.6, 0.01);
}

TEST_F(Admitting, HoldsManyQuietStreamsToTheirRatesOnlyInAFullNetwork) {
  allow(Rate{100});
  for (const bool contended : {false, true}) {
    plan.contended = contended;
    int in_time = 0;
    for (int stream = 0; stream < 1000; ++stream) {
      Gate quiet{context, plan, dispatcher, context.random};
      quiet.on_offered(1000, now);
      in_time += quiet.admission(1000, now).opens_at <= now + 2s ? 1 : 0;
    }
    EXPECT_NEAR(in_time, contended ? 200 : 1000, contended ? 40 : 0);
  }
}

TEST_F(Admitting, AnIdleMinuteEarnsOnlyAShortBurst) {
  admitted_in(1s);
  now += 1min;
  EXPECT_LT(admitted_in(1s), 1.1);
}

TEST_F(Admitting, StopsWhileSavedBlocksWaitToBeSent) {
  dispatcher.publish(0, Slice::adopt(block_of(50'000)), now);
  EXPECT_EQ(gate.admission(0, now).opens_at, kNever);
  ASSERT_FALSE(dispatcher.next_train(now)) << "without other relays, all goes to her own";
  EXPECT_LE(gate.admission(0, now).opens_at, now);
}

TEST_F(Admitting, ABlockHoldsAMomentOfTheStreamAndALongerOneOfASlowStream) {
  const auto block_span = [&](Rate rate) {
    allow(rate);
    return rate.time_for(static_cast<double>(gate.admission(0, now).block_bytes));
  };
  EXPECT_NEAR(ratio(block_span(kRate), context.timing.block_span()), 1, 0.01);
  const Duration of_slow_stream = block_span(kRate / 20);
  EXPECT_GT(of_slow_stream, block_span(kRate));
  plan.contended = true;
  plan.output_each = kRate / 10;
  EXPECT_EQ(block_span(kRate / 20), of_slow_stream);
  plan.output_each = kRate * 10;
  EXPECT_GT(block_span(kRate / 20), of_slow_stream);
  EXPECT_LE(block_span(kRate / 20), context.timing.block_span_max());
}

TEST_F(Admitting, BatchesWaitForCompanyOnlyWhenALinkIsFull) {
  EXPECT_EQ(gate.admission(0, now).linger, 0s);
  plan.contended = true;
  EXPECT_GT(gate.admission(0, now).linger, 0s);
}

TEST_F(Admitting, DemandIsWhatIsOfferedAndABacklogWhileSomebodyWaitsForIt) {
  offer(kRate, 10s);
  EXPECT_NEAR(gate.demand(now) / kRate, 1, 0.01);
  gate.admission(2'000'000, now);
  EXPECT_NEAR(gate.demand(now) / kRate, 2, 0.05);
  offer(kRate, 1s);
  EXPECT_NEAR(gate.demand(now) / kRate, 1, 0.01);
}

}  // namespace
}  // namespace tallyrun::multicast
