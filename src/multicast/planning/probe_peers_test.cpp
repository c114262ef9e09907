#include "multicast/planning/probe_peers.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann fills her uplink, as far as she knows it. Her eighteen peers are the nearer, the lower their number.
class Probing : public testing::Test {
 protected:
  Probing() {
    for (int index = 1; index < 19; ++index) context.meet(member_at(index), now, index * 5ms);
  }

  // The uplink carries `capacity`. If most of the probe peers are `liars`, they tell of heavy loss. Returns
  // the mean estimate, as a part of the capacity.
  double run(Duration span, Rate capacity, std::size_t liars = 0) {
    constexpr Duration kSample = 30ms;
    double sum = 0;
    for (int step = 0; step < span / kSample; ++step, now += kSample) {
      if (step % 8 == 0) peers.choose(uplink, now);
      const auto lying =
          std::ranges::count_if(peers.chosen(), [&](MemberId id) { return index_of(id) <= liars; });
      const double loss = lying >= 2 ? 0.9 : std::max(0.0, 1 - capacity / uplink.rate());
      uplink.on_sample({kSample, 0s, uplink.rate().bytes_in(kSample), 100 * (1 - loss), 100 * loss}, kTuning,
                       now);
      sum += std::min(1.0, uplink.rate() / capacity);
    }
    return sum / ratio(span, kSample);
  }

  static constexpr measure::LinkTuning kTuning{8ms, 100ms, 0.8, 1.6, true};
  Instant now = kStart;
  TestContext context{19, Settings{.uplink_hint = TestNode::kLink}};
  measure::Capacity uplink{TestNode::kLink};
  ProbePeers peers{context};
};

TEST_F(Probing, TheNearestThirdCannotKeepAnUplinkDownByFalseEchoes) {
  EXPECT_GT(run(10min, TestNode::kLink, /*liars=*/6), 0.7);
}

TEST_F(Probing, ReturnsToTheNearestOnceEnoughHaveSeenAFall) {
  EXPECT_GT(run(1min, TestNode::kLink / 5), 0.8);
  EXPECT_EQ(peers.chosen(), (std::vector{kBob, kCarol, kDave}));
}

}  // namespace
}  // namespace tallyrun::multicast
