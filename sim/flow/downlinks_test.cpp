// Networks whose limit is one member's downlink, which no relay's queue shows.
#include <gtest/gtest.h>

#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

scenario::Scenario five_with_one_narrow(Rate offered) {
  scenario::Scenario network = scenario::parse(R"(
      name = "narrow"
      seed = 1
      warmup_s = 10
      measure_s = 20
      network = { regions = ["a", "b"], rtt_ms = [[20, 200], [200, 20]], buffer_ms = 20 }
      load = { batch_bytes = [1000, 4000] }
      sites = [{ count = 1, region = "a", uplink_mbit = 40, downlink_mbit = 12, offered_mb_s = 0 },
               { count = 2, region = "a", uplink_mbit = 40, downlink_mbit = 120, offered_mb_s = 0 },
               { count = 2, region = "b", uplink_mbit = 40, downlink_mbit = 120, offered_mb_s = 0 }])")
                                   .value();
  for (scenario::Site& site : std::span{network.sites}.subspan(1)) site.offered = offered;
  return network;
}

// It takes in less than a tenth of what is offered, but more than a tenth of what the uplinks can carry.
TEST(ANarrowDownlink, IsNotLeftBehindToTryUndeclaredLinks) {
  scenario::Scenario network = five_with_one_narrow(Rate::megabytes(6));
  for (scenario::Site& site : network.sites) site.declared_uplink = site.declared_downlink = {};
  const Figures figures = score(play(network, {}));
  EXPECT_GT(figures["share_of_optimum"], 0.85);
  EXPECT_LT(figures["p99_ms"], 400);
}

TEST(ANarrowDownlink, IsNotFloodedByOriginsThatSurgeTogether) {
  scenario::Scenario network = five_with_one_narrow(Rate::megabytes(0.2));
  network.burst_on = 1500ms;
  network.burst_off = 4s;
  EXPECT_LT(score(play(network, {}))["p99_ms"], 400);
}

}  // namespace
}  // namespace tallyrun::sim::flow
