#include "multicast/uplink.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kRate{100'000};
constexpr Duration kSpan = 10s;

enum class Asker { kNobody, kLevel, kOneMuted, kMuted };

// Ann has an endless queue to fan out, beside control messages of `control` in all. Carol and Dave may ask
// for all the repairs that she can give.
Counters counters_after(Rate control, Duration step, Duration slack = {}, Asker asker = Asker::kNobody,
                        Duration span = kSpan) {
  TestContext context{4, kAnn};
  context.timing.host.uplink_slack = slack;
  context.meet(kBob, kStart);
  const Plan plan;
  Relay relay{context, context.outbox, context.random};
  RelayPlan relays;
  Dispatcher dispatcher{context, plan, relays, relay, context.outbox, context.conduct, context.random};
  Reassembler reassembler{context, context.outbox, context.conduct};
  reassembler.on_group(kStart);
  reassembler.seek(kBob, 10'000, true, kStart);
  context.report.uplink = kRate;
  std::vector askers{kCarol, kDave};
  askers.resize(asker == Asker::kNobody ? 0 : asker == Asker::kOneMuted ? 1 : 2);
  for (const MemberId member : askers) {
    context.meet(member, kStart);
    context.peer(member).report.muted = asker != Asker::kLevel;
  }
  RepairServer repairs{context, reassembler, context.outbox, context.conduct};
  MtuDiscovery mtus{context, context.peers, context.outbox};
  ControlRouter router{context, context.outbox, context.conduct, context.random};
  VoteSender votes{context, router};
  votes.on_group();
  Uplink uplink{context, context.outbox, dispatcher, relay, repairs, mtus, votes};
  relay.on_plan(kRate, true, false, kStart);
  relay.add_own(0, Slice::adopt(Bytes(2'000'000)), kStart);

  const Bytes body(static_cast<std::size_t>(control.bytes_in(step)));
  for (Instant now = kStart; now < kStart + span; now += step) {
    if (!body.empty()) context.outbox.send(kBob, ControlMessage{.body = body});
    for (const MemberId member : askers) repairs.on_request(member, {kBob, {0, 1000}}, now);
    for (const MemberId member : askers) context.outbox.control.erase(member);
    for (const Read& read : std::exchange(context.outbox.actions.reads, {}))
      repairs.on_read(read.id, Slice::adopt(Bytes(read.range.size())), now);
    uplink.count_time_lost(now);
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

double share_of_repairs(Asker asker, Duration span) {
  return static_cast<double>(counters_after({}, 5ms, {}, asker, span).repair_bytes_sent) /
         kRate.bytes_in(span);
}

TEST(Uplink, GivesMutedMembersLittleAtFirstIfTheLiveStreamsQueue) {
  EXPECT_GT(share_of_repairs(Asker::kLevel, 1s), 1.0 / 3);
  EXPECT_GT(share_of_repairs(Asker::kOneMuted, 1s), 1.0 / 3);
  EXPECT_LT(share_of_repairs(Asker::kMuted, 1s), 1.0 / 8);
}

// Their repairs include the live streams, so with less they might never catch up.
TEST(Uplink, GivesThemTheWholeShareIfThatQueueLasts) { EXPECT_GT(share_of_repairs(Asker::kMuted, 30s), 0.3); }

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
