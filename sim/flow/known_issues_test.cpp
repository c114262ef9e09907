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

// Small and saturated. The first two read late, and the last carries too little.
TEST_F(KnownIssue, FullNetworksMissThePromise) {
  const auto keeps_it = [](std::uint64_t seed) {
    const scenario::Scenario network = scenario::parse(draw_scenario(seed)).value();
    const Figures figures = play_it(network);
    EXPECT_EQ(figures["violations"], 0);
    return figures["share_of_optimum"] > 0.9 &&
           figures["p99_ms"] < to_milliseconds(2 * network.round_trip_max());
  };
  const bool do_all_keep_it = std::ranges::all_of(std::array{3037, 3039, 3025}, keeps_it);
  EXPECTED_TO_FAIL(EXPECT_TRUE(do_all_keep_it));
}

// What is left of H4. They carry all of a tenth of this load.
TEST_F(KnownIssue, HostsThatWaitLongForACoreLeaveTheirUplinksIdle) {
  const Figures figures =
      score(play(seven_alike(Rate::megabytes(0.4), 20s), {.threads = 2, .crowded = 40ms}));
  ASSERT_GT(figures["goodput_mb_s"], 0);
  EXPECTED_TO_FAIL(EXPECT_GT(figures["share_of_optimum"], 0.9));
}

}  // namespace
}  // namespace tallyrun::sim::flow
