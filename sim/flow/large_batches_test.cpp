// Batches of the largest size from all origins at once, which do not fit a receiver's memory together.
#include <gtest/gtest.h>

#include "engine/memory_limit.h"
#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

class LargeBatches : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "these take many seconds even without a sanitizer";
#endif
  }
  static Figures play_it(const std::string& more) {
    const auto network = scenario::parse(R"(
      name = "large-batches"
      seed = 1
      network = { regions = ["a"], rtt_ms = [[33]] }
      load = { batch_bytes = [16000000, 16000000], deadline_s = 30 }
      sites = [{ count = 8, region = "a", uplink_mbit = 40, downlink_mbit = 40, offered_mb_s = 1 }]
    )" + more);
    return score(play(network.value(), {.threads = 2, .drain_max = 60s}));
  }
};

TEST_F(LargeBatches, FromManyOriginsAreCarriedWithinTheMemory) {
  const Figures figures = play_it("warmup_s = 5 \n measure_s = 200");
  EXPECT_GT(figures["share_of_optimum"], 0.5);
  EXPECT_EQ(figures["violations"], 0);
  EXPECT_LT(figures["peak_memory_mb"].get<double>() * 1e6,
            engine::default_queue_memory({}) / 100 * engine::kMulticastMemoryPercent);
}

TEST_F(LargeBatches, AreCarriedAgainAfterAllOriginsHaveCrashedInTheMidstOfThem) {
  const Figures figures = play_it(R"(
      warmup_s = 5
      measure_s = 200
      events = [{ at_s = 30, do = "kill", sites = [0, 1, 2, 3, 4, 5, 6, 7], for_s = 2 }])");
  EXPECT_GT(figures["share_of_optimum"], 0.45);
  EXPECT_EQ(figures["violations"], 0);
}

}  // namespace
}  // namespace tallyrun::sim::flow
