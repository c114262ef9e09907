#include "base/known_issue.h"
#include "scenario/parse.h"
#include "sim/flow/draw.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"
#include "sim/flow/test_scenarios.h"

namespace tallyrun::sim::flow {
namespace {

class KnownIssue : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "these take a minute even without a sanitizer";
#endif
  }
  static Figures play_it(const scenario::Scenario& network) { return score(play(network, {.threads = 2})); }
};

// H17. Its links are healthy, but narrow.
TEST_F(KnownIssue, AHealthyNetworkMissesItsOptimum) {
  scenario::Scenario network = scenario::parse(draw_scenario(88)).value();
  network.measure = 5s;
  const Figures figures = play_it(network);
  ASSERT_EQ(figures["violations"], 0);
  EXPECTED_TO_FAIL(EXPECT_GT(figures["share_of_optimum"], 0.9));
}

// What is left of H4. They carry all of a tenth of this load.
TEST_F(KnownIssue, HostsThatWaitLongForACoreLeaveTheirUplinksIdle) {
  const Figures figures =
      score(play(seven_alike(Rate::megabytes(0.4), 20s), {.threads = 2, .crowded = 40ms}));
  ASSERT_GT(figures["goodput_mb_s"], 0);
  EXPECTED_TO_FAIL(EXPECT_GT(figures["share_of_optimum"], 0.9));
}

// The plan's rates follow the weights, but such hosts reach none of them.
TEST_F(KnownIssue, HostsThatWaitForACoreDoNotShareByWeight) {
  scenario::Scenario network = scenario::parse(R"(
      name = "weights"
      seed = 1
      warmup_s = 10
      measure_s = 15
      network = { regions = ["a"], rtt_ms = [[2]] }
      load = { batch_bytes = [1000, 200000] }
      sites = [{ count = 8, region = "a", uplink_mbit = 40, downlink_mbit = 40, offered_mb_s = 0.03 }])")
                                   .value();
  network.sites[0].offered = network.sites[1].offered = Rate::megabytes(8);
  network.sites[0].weight = 3;
  const auto bytes_saved = [&](const SiteRecord& site) {
    double bytes = 0;
    for (const Block& block : site.blocks) {
      if (block.saved_at >= network.warmup && block.saved_at < network.load_end())
        bytes += static_cast<double>(block.batch_bytes);
    }
    return bytes;
  };
  const auto heavy_to_light = [&](Duration crowded) {
    const Record record = play(network, {.threads = 2, .crowded = crowded});
    return bytes_saved(record.sites[0]) / bytes_saved(record.sites[1]);
  };
  ASSERT_GT(heavy_to_light(0ms), 2.5);
  EXPECTED_TO_FAIL(EXPECT_GT(heavy_to_light(20ms), 2.5));
}

}  // namespace
}  // namespace tallyrun::sim::flow
