#include "measure/path.h"

#include <gtest/gtest.h>

#include "measure/core_congestion.h"

namespace tallyrun::measure {
namespace {

// The two ends of a path. The far clock may show anything, and run at another speed.
struct Ends {
  Instant far_time() const { return now + skew + scaled(now - kStart, drift); }

  Path::News exchange(Duration out, Duration back, Duration held = 5ms) {
    const Probe probe = near.probe(true, now);
    now += out;
    far.on_probe(probe, far_time());
    now += held;
    echo = far.probe(false, far_time());
    now += back;
    return near.on_probe(echo, now);
  }

  static constexpr Instant kStart = Instant{} + 1000h;
  Duration skew{};
  double drift = 0;
  Instant now = kStart;
  Path near, far;
  Probe echo;
};

TEST(Path, MeasuresTheRoundTripAndEachWaysQueueWhateverTheClocksShow) {
  // The last is half the ticks' range, where their difference changes sign.
  for (const Duration skew : std::initializer_list<Duration>{0s, -3s, 500h, 2'147'483'648us - 45ms}) {
    Ends ends{skew};
    ends.exchange(40ms, 60ms);
    const Path::News news = ends.exchange(47ms, 63ms);
    EXPECT_EQ(ends.near.round_trip(), 100ms);
    EXPECT_EQ(news.outbound.value().queue, 7ms);
    EXPECT_EQ(news.queue_inbound, 3ms);
  }
}

TEST(Path, DoesNotTakeOvertakenDatagramsForLostOverAndOver) {
  Ends ends;
  const auto lost = [&] { return ends.exchange(40ms, 60ms).outbound.value().lost; };
  double phantoms = lost();
  for (int train = 0; train < 100; ++train) {
    ends.far.on_datagram(5);
    phantoms += lost();
    for (int late = 0; late < 5; ++late) ends.far.on_datagram(-1);
    phantoms += lost();
  }
  EXPECT_EQ(phantoms, 5);
  ends.far.on_datagram(20);
  EXPECT_EQ(lost(), 15);
}

// It does when it hears of our restart, which may be after its first echo.
TEST(Path, StillSeesLossAfterThePeerHasBegunItsCountsAfresh) {
  Ends ends;
  for (int datagram = 0; datagram < 1000; ++datagram) ends.far.on_datagram(1);
  ends.exchange(40ms, 60ms);
  ends.far = {};
  ends.exchange(40ms, 60ms);
  ends.far.on_datagram(3);
  EXPECT_EQ(ends.exchange(40ms, 60ms).outbound.value().lost, 3);
}

TEST(Path, SeesNoQueueInDriftingClocksOrWrappingTicks) {
  for (const double drift : {-1e-4, 1e-4}) {
    Ends ends{.drift = drift};
    while (ends.now < Ends::kStart + 3h) {
      const Path::News news = ends.exchange(40ms, 60ms, 900ms);
      ASSERT_LT(std::max(news.queue_inbound, news.outbound.value().queue), 4ms);
    }
  }
}

TEST(Path, SeesNoQueueOnceTheClocksHaveDriftedByHalfTheTicksRange) {
  for (const double drift : {-9e-4, 9e-4}) {
    Ends ends{.drift = drift};
    while (ends.now < Ends::kStart + 30 * 24h) {
      const Path::News news = ends.exchange(40ms, 60ms, 5s);
      ASSERT_LT(std::max(news.queue_inbound, news.outbound.value().queue), 100ms);
    }
  }
}

TEST(Path, FollowsALongerRouteWithinAMinute) {
  Ends ends;
  ends.exchange(40ms, 40ms);
  while (ends.now < Ends::kStart + 1min) ends.exchange(70ms, 70ms);
  EXPECT_EQ(ends.near.round_trip(), 140ms);
  EXPECT_EQ(ends.exchange(70ms, 70ms).queue_inbound, 0s);
}

TEST(Path, TellsWhatArrivedAndWasLostSinceTheProbeBefore) {
  Ends ends;
  ends.far.on_datagram(5);
  ends.exchange(10ms, 10ms);
  for (const int missed : {0, 3, -1, 0}) ends.far.on_datagram(missed);
  const EchoedProbe result = ends.exchange(10ms, 10ms).outbound.value();
  EXPECT_EQ(result.received, 4);
  EXPECT_EQ(result.lost, 2);
}

// Or one probe peer could answer for all, and its queue would pass for our uplink's.
TEST(Path, CountsAnEchoOnceEvenIfItComesAgainATickApart) {
  Ends ends;
  ends.exchange(10ms, 10ms);
  EXPECT_FALSE(ends.near.on_probe(ends.echo, ends.now).outbound);
  ++ends.echo.echo->sent;
  EXPECT_FALSE(ends.near.on_probe(ends.echo, ends.now).outbound);
}

TEST(Path, IgnoresAnEchoThatIsLateOrFromTheFuture) {
  Ends ends;
  ends.exchange(10ms, 10ms);
  Probe echo = ends.echo;
  ends.exchange(10ms, 10ms);
  const Instant confirmed = ends.near.confirmed();
  EXPECT_FALSE(ends.near.on_probe(echo, ends.now).outbound);
  echo.echo->sent += 1'000'000;
  EXPECT_FALSE(ends.near.on_probe(echo, ends.now).outbound);
  EXPECT_EQ(ends.near.confirmed(), confirmed);
}

class Core : public testing::Test {
 protected:
  void pass(Duration span, Duration queue, double loss, bool edges_fine = true, double loss_ambient = 0) {
    for (const Instant end = now + span; now < end; now += 250ms)
      core.on_result({now, queue, 1000 * (1 - loss), 1000 * loss}, edges_fine, loss_ambient, 25ms);
  }

  Instant now;
  CoreCongestion core;
};

TEST_F(Core, IsSparedAfterLastingLossAndUsedAgainWhenThatEnds) {
  pass(500ms, 50ms, 0.2);
  EXPECT_FALSE(core.congested());
  pass(2s, 50ms, 0.2);
  EXPECT_LT(core.part_to_send(), 0.5);
  pass(10s, 0s, 0);
  EXPECT_FALSE(core.congested());
}

TEST_F(Core, IsSparedWhileItsQueueGrows) {
  for (Duration queue = 30ms; queue < 200ms; queue += 30ms) pass(250ms, queue, 0);
  EXPECT_TRUE(core.congested());
}

TEST_F(Core, IsNotBlamedForALongerRouteOrABadLine) {
  pass(1min, 60ms, 0);
  EXPECT_FALSE(core.congested());
  pass(1min, 0s, 0.2);
  EXPECT_FALSE(core.congested());
}

TEST_F(Core, IsSparedAfterHeavyLossWithoutAQueueButNeverGivenUp) {
  pass(1min, 0s, 0.5);
  EXPECT_LT(core.part_to_send(), 0.1);
  EXPECT_GT(core.part_to_send(), 0);
}

TEST_F(Core, IsNotBlamedForAnEdgeOrForLossThatAllPathsHave) {
  pass(10s, 50ms, 0.2, /*edges_fine=*/false);
  pass(10s, 50ms, 0.05, true, /*loss_ambient=*/0.05);
  EXPECT_FALSE(core.congested());
}

}  // namespace
}  // namespace tallyrun::measure
