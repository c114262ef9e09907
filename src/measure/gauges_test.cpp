#include <gtest/gtest.h>

#include "measure/downlink_gauge.h"
#include "measure/meter.h"
#include "measure/uplink_gauge.h"

namespace tallyrun::measure {
namespace {

constexpr Instant kStart = Instant{} + 1h;
constexpr Duration kPatience = 200ms;

// One round has been answered by three probe peers, and a second is open, 30 ms and 9,000 bytes later.
class Uplink : public testing::Test {
 protected:
  Uplink() {
    gauge.on_probed(kPeers, 1000, kStart);
    for (int probe_peer = 0; probe_peer < 3; ++probe_peer) answer({kStart, 0s});
    gauge.on_probed(kPeers, 10'000, kSecond);
  }

  // The peers take turns.
  void answer(const EchoedProbe& result) { gauge.on_result(kPeers[answers++ % kPeers.size()], result); }

  static constexpr Instant kSecond = kStart + 30ms;
  const std::vector<MemberId> kPeers{member_at(0), member_at(1), member_at(2)};
  UplinkGauge gauge;
  std::size_t answers = 0;
};

TEST_F(Uplink, HasTheLeastOfItsProbePeersQueuesAndItsBytesLeaveOverALongerSpanForIt) {
  for (const Duration queue : {40ms, 6ms, 9ms}) answer({kSecond, queue});
  const LinkSample sample = gauge.poll(kPatience, kSecond + 50ms).value();
  EXPECT_EQ(sample.queue, 6ms);
  EXPECT_EQ(sample.span, 36ms);
  EXPECT_EQ(sample.bytes, 9000);
}

TEST_F(Uplink, HasNoQueueForTheTimeThatItsProbesWaitedInThisHost) {
  gauge.on_sent(kSecond + 202ms);
  gauge.on_sent(kSecond + 300ms);
  for (int probe_peer = 0; probe_peer < 3; ++probe_peer) answer({kSecond, 205ms});
  EXPECT_EQ(gauge.poll(kPatience, kSecond + 400ms).value().queue, 5ms);
}

TEST_F(Uplink, HasNoSpreadFromItsOwnQueueOrFromOneSlowPath) {
  for (const Duration queue : {30ms, 90ms, 30ms}) answer({kSecond, queue});
  ASSERT_TRUE(gauge.poll(kPatience, kSecond));
  EXPECT_EQ(gauge.spread(), 0s);
}

TEST_F(Uplink, WaitsForASilentProbePeerButNotForEver) {
  answer({kSecond, 1ms});
  EXPECT_FALSE(gauge.poll(kPatience, kSecond + kPatience - 1ms));
  EXPECT_TRUE(gauge.poll(kPatience, kSecond + kPatience));
}

TEST_F(Uplink, StopsWaitingWhenALaterRoundIsComplete) {
  answer({kSecond, 1ms});
  gauge.on_probed({kPeers[1]}, 20'000, kSecond + 30ms);
  answer({kSecond + 30ms, 0s});
  EXPECT_EQ(gauge.poll(kPatience, kSecond + 60ms).value().queue, 1ms);
}

TEST_F(Uplink, SaysNothingOfARoundThatNobodyAnswered) { EXPECT_FALSE(gauge.poll(kPatience, kSecond + 1s)); }

TEST_F(Uplink, IsNotBlamedForWhatOneProbePeerLost) {
  for (const double lost : {0, 50, 0}) answer({kSecond, 0s, 100, lost});
  EXPECT_EQ(gauge.poll(kPatience, kSecond).value().datagrams_lost, 0);
}

TEST_F(Uplink, IsBlamedForWhatMostProbePeersLost) {
  for (const double lost : {5, 7, 0}) answer({kSecond, 0s, 100, lost});
  EXPECT_EQ(gauge.poll(kPatience, kSecond).value().datagrams_lost, 12);
}

TEST_F(Uplink, CountsPeersAndNotEchoes) {
  for (const MemberId liar : {kPeers[0], kPeers[0], kPeers[0], member_at(7), member_at(8)})
    gauge.on_result(liar, {kSecond, 0s, 1, 1000});
  EXPECT_FALSE(gauge.poll(kPatience, kSecond));
  for (const MemberId honest : {kPeers[1], kPeers[2]}) gauge.on_result(honest, {kSecond, 0s, 100, 0});
  EXPECT_EQ(gauge.poll(kPatience, kSecond).value().datagrams_lost, 0);
}

TEST_F(Uplink, DoesNotLetOneProbePeerMakeAFloodOfAnothersSingleLoss) {
  for (const double lost : {1000, 1, 0}) answer({kSecond, 0s, 100, lost});
  EXPECT_LT(gauge.poll(kPatience, kSecond).value().datagrams_lost, 10);
}

constexpr MemberId kSender{1};

class Downlink : public testing::Test {
 protected:
  Downlink() { probe(1, 0s, 0s); }

  std::optional<LinkSample> probe(std::size_t from, Duration queue, Duration at, std::size_t senders = 5) {
    return gauge.on_probe(member_at(from), queue, kStart + at, 30ms, senders);
  }

  DownlinkGauge gauge;
};

TEST_F(Downlink, HasTheLeastQueueOfASpan) {
  gauge.on_datagram(kSender, 1500, 0);
  EXPECT_FALSE(probe(1, 4ms, 10ms));
  EXPECT_FALSE(probe(2, 50ms, 20ms));
  const LinkSample sample = probe(3, 9ms, 35ms).value();
  EXPECT_EQ(sample.queue, 4ms);
  EXPECT_EQ(sample.span, 35ms);
  EXPECT_EQ(sample.bytes, 1500);
}

TEST_F(Downlink, DoesNotTakeTheWordOfTwoAmongMany) {
  EXPECT_FALSE(probe(1, 50ms, 100ms, /*senders=*/7));
  EXPECT_FALSE(probe(2, 50ms, 110ms, /*senders=*/7));
  EXPECT_EQ(probe(3, 0s, 120ms, /*senders=*/7).value().queue, 0s);
}

TEST_F(Downlink, DoesNotTakeOneSendersWordUnlessThereIsNoOther) {
  EXPECT_FALSE(probe(1, 50ms, 100ms));
  EXPECT_TRUE(probe(1, 50ms, 110ms, /*senders=*/1));
}

TEST_F(Downlink, CountsLittleOfALongGapAndNothingOfAReordering) {
  gauge.on_datagram(kSender, 1500, 100'000);
  EXPECT_LT(probe(1, 0s, 40ms, 1).value().datagrams_lost, 10);
  gauge.on_datagram(kSender, 1500, 1);
  gauge.on_datagram(kSender, 1500, -1);
  EXPECT_EQ(probe(1, 0s, 80ms, 1).value().datagrams_lost, 0);
}

TEST_F(Downlink, TellsLossOnOnePathFromLossOnSeveral) {
  for (const std::size_t lossy : {1, 2}) {
    for (std::size_t sender = 0; sender < lossy; ++sender) gauge.on_datagram(member_at(sender), 1500, 3);
    probe(1, 0s, lossy * 40ms);
    EXPECT_EQ(probe(2, 0s, lossy * 40ms).value().all_paths.paths.count(), lossy);
  }
}

TEST(Meter, ShowsASteadyRateHoweverSeldomItIsToldAndThenForgetsIt) {
  for (const Duration period : {10ms, 5000ms}) {
    Meter meter{1s};
    Instant now = kStart;
    while (now < kStart + 20s) meter.add_since_last(Rate{1000}.bytes_in(period), now += period);
    EXPECT_NEAR(meter.rate(now).bytes_per_second, 1000, 1);
    EXPECT_LT(meter.rate(now + 10s), Rate{1});
  }
}

}  // namespace
}  // namespace tallyrun::measure
