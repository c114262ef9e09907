// The one order, among members on four continents.
#include <gtest/gtest.h>

#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

// Nine of these twelve voters are left without a region, and eight are a quorum.
class OneOrder : public testing::Test {
 protected:
  Figures play_it() const {
    Figures figures = score(play(network, {.reads_committed = true, .is_ordered = true}));
    EXPECT_EQ(figures["violations"], 0);
    return figures;
  }
  void lose(std::vector<std::size_t> sites, Duration span) {
    const Duration begin = network.warmup + 2s;
    network.events.push_back({.action = scenario::Action::kPowerLoss,
                              .begin = begin,
                              .end = begin + span,
                              .sites = std::move(sites)});
  }

  scenario::Scenario network = scenario::parse(R"(
      name = "ordered"
      seed = 1
      warmup_s = 5
      measure_s = 20
      retention_s = 600
      load = { batch_bytes = [4096, 32768] }
      sites = [{ count = 3, region = "eu", uplink_mbit = 30, downlink_mbit = 40, offered_mb_s = 0.15 },
               { count = 3, region = "na", uplink_mbit = 30, downlink_mbit = 40, offered_mb_s = 0.15 },
               { count = 3, region = "as", uplink_mbit = 20, downlink_mbit = 40, offered_mb_s = 0.15 },
               { count = 3, region = "sa", uplink_mbit = 10, downlink_mbit = 40, offered_mb_s = 0.15 }]
      [network]
      regions = ["eu", "na", "as", "sa"]
      rtt_ms = [[20, 90, 170, 200], [90, 40, 160, 130], [170, 160, 50, 300], [200, 130, 300, 30]])")
                                   .value();
};

TEST_F(OneOrder, TakesFourRoundTripsAndDelaysNoStream) {
  const Figures figures = play_it();
  EXPECT_LT(figures["p99_ms"], 1200);
  EXPECT_LT(figures["streams"]["p99_ms"], 600);
}

TEST_F(OneOrder, GoesOnWithinThreeSecondsWithoutAProposer) {
  lose({0}, 8s);
  EXPECT_LT(play_it()["bystander_max_ms"], 3000);
}

class LostRegion : public OneOrder, public testing::WithParamInterface<std::size_t> {};

TEST_P(LostRegion, DelaysTheOrderByUnderThreeSecondsAsItGoesAndAsItReturns) {
  lose({3 * GetParam(), 3 * GetParam() + 1, 3 * GetParam() + 2}, 8s);
  const Figures figures = play_it();
  EXPECT_LT(figures["bystander_max_ms"], 3000);
  EXPECT_GT(figures["streams"]["bystander_share"], 0.95);
}

INSTANTIATE_TEST_SUITE_P(Each, LostRegion, testing::Range<std::size_t>(0, 4));

}  // namespace
}  // namespace tallyrun::sim::flow
