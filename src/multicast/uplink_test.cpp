#include "multicast/uplink.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kRate{100'000};
constexpr Duration kSpan = 10s;

// Ann has an endless queue to fan out, beside control messages of `control` in all.
Counters counters_after(Rate control, Duration step, Duration slack = {}) {
  TestContext context{2, kAnn};
  context.timing.host.uplink_slack = slack;
  context.meet(kBob, kStart);
  const Plan plan;
  Relay relay{context, context.outbox, context.random};
  RelayPlan relays;
  Dispatcher dispatcher{context, plan, relays, relay, context.outbox, context.conduct, context.random};
  const Reassembler reassembler{context, context.outbox, context.conduct};
  RepairServer repairs{context, reassembler, context.outbox, context.conduct};
  MtuDiscovery mtus{context, context.peers, context.outbox};
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  VoteSender votes{context, router};
  votes.on_group();
  Uplink uplink{context, context.outbox, dispatcher, relay, repairs, mtus, votes};
  relay.on_plan(kRate, true, false, kStart);
  relay.add_own(0, Slice::adopt(Bytes(2'000'000)), kStart);

  const Bytes body(static_cast<std::size_t>(control.bytes_in(step)));
  for (Instant now = kStart; now < kStart + kSpan; now += step) {
    if (!body.empty()) context.outbox.send(kBob, ControlMessage{.body = body});
    uplink.poll(kRate, now);
  }
  return context.outbox.counters;
}

// What she fans out, as a part of her uplink.
double share_of_data(Rate control, Duration step = 5ms, Duration slack = {}) {
  return static_cast<double>(counters_after(control, step, slack).fan_out_bytes_sent) / kRate.bytes_in(kSpan);
}

TEST(Uplink, GivesDataWhatControlLeaves) {
  EXPECT_NEAR(share_of_data(Rate{}), 1, 0.02);
  EXPECT_LT(share_of_data(kRate / 4), 0.75);
}

// A hub that carries everybody's heartbeats, and underrates its uplink, would otherwise never learn better.
TEST(Uplink, KeepsAboutHalfForDataHoweverMuchControlThereIs) {
  EXPECT_NEAR(share_of_data(kRate * 2), 0.5, 0.05);
}

TEST(Uplink, MakesUpForLatePollsAsFarAsItsSlackGoes) {
  EXPECT_LT(share_of_data(Rate{}, 12ms), 0.9);
  EXPECT_NEAR(share_of_data(Rate{}, 12ms, 8ms), 1, 0.02);
}

TEST(Uplink, CountsAsLostOnlyTheTimeThatItCouldNotMakeUpFor) {
  for (const Duration step : {3ms, 12ms, 50ms})
    EXPECT_NEAR(ratio(counters_after(Rate{}, step).uplink_time_lost, kSpan), 1 - share_of_data(Rate{}, step),
                0.02);
}

}  // namespace
}  // namespace tallyrun::multicast
