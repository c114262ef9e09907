#include "multicast/uplink.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kRate{100'000};
constexpr Duration kSpan = 10s;

enum class Asker { kNobody, kLevel, kMuted };

// Ann has an endless queue to fan out, beside control messages of `control` in all. Carol may ask for all the
// repairs that she can give.
Counters counters_after(Rate control, Duration step, Duration slack = {}, Asker asker = Asker::kNobody,
                        const std::function<void(Uplink&, const Counters&, Instant)>& before_poll = {}) {
  TestContext context{3, kAnn};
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
  if (asker != Asker::kNobody) context.meet(kCarol, kStart);
  context.peers[index_of(kCarol)].report.muted = asker == Asker::kMuted;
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
    if (asker != Asker::kNobody && !repairs.has_train()) repairs.on_request(kCarol, {kBob, {0, 1000}}, now);
    for (const Read& read : std::exchange(context.outbox.actions.reads, {}))
      repairs.on_read(read.id, Slice::adopt(Bytes(read.range.size())), now);
    if (before_poll) before_poll(uplink, context.outbox.counters, now);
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

TEST(Uplink, GivesAMutedMemberOnlyASixteenthWhileTheLiveStreamsQueue) {
  const auto share_of_repairs = [](Asker asker) {
    return static_cast<double>(counters_after({}, 5ms, {}, asker).repair_bytes_sent) / kRate.bytes_in(kSpan);
  };
  EXPECT_GT(share_of_repairs(Asker::kLevel), 1.0 / 3);
  EXPECT_NEAR(share_of_repairs(Asker::kMuted), 1.0 / 16, 0.01);
}

TEST(Uplink, MakesUpForLatePollsAsFarAsItsSlackGoes) {
  EXPECT_LT(share_of_data(Rate{}, 12ms), 0.9);
  EXPECT_NEAR(share_of_data(Rate{}, 12ms, 8ms), 1, 0.02);
}

TEST(Uplink, LeavesLateThreadsOnlyALittleAndMakesUpForThatLater) {
  constexpr Duration kPeriod = 1s, kLate = 200ms;
  std::uint64_t left = 0, unsent_most = 0;
  const auto send = [&](Uplink& uplink, const Counters& counters, Instant now) {
    const bool is_late =
        (now - kStart) % kPeriod > kPeriod / 2 && (now - kStart) % kPeriod < kPeriod / 2 + kLate;
    if (!is_late) left = counters.bytes_sent();
    uplink.set_unsent(counters.bytes_sent() - left);
    unsent_most = std::max(unsent_most, counters.bytes_sent() - left);
  };
  const Counters counters = counters_after(Rate{}, 1ms, kLate, Asker::kNobody, send);
  EXPECT_LT(unsent_most, kRate.bytes_in(kLate) / 4);
  EXPECT_NEAR(static_cast<double>(counters.fan_out_bytes_sent) / kRate.bytes_in(kSpan), 1, 0.03);
}

TEST(Uplink, CountsAsLostOnlyTheTimeThatItCouldNotMakeUpFor) {
  for (const Duration step : {3ms, 12ms, 50ms})
    EXPECT_NEAR(ratio(counters_after(Rate{}, step).uplink_time_lost, kSpan), 1 - share_of_data(Rate{}, step),
                0.02);
}

}  // namespace
}  // namespace tallyrun::multicast
