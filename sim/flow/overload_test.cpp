// Lateness must not make work. Time is simulated, so these cannot flake.
#include <gtest/gtest.h>

#include <numeric>

#include "lab/scoring/series.h"
#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

// Every eighth member of `thousand`, with all of its load. As in the lab, they meet before that begins.
scenario::Scenario large_network() {
  constexpr std::size_t kEvery = 8;
  scenario::Scenario network = scenario::read("scenarios/thousand.toml").value();
  std::size_t index = 0;
  std::erase_if(network.sites, [&](const scenario::Site&) { return index++ % kEvery != 0; });
  for (scenario::Site& site : network.sites) site.offered = site.offered * kEvery;
  network.warmup = 6s;
  network.measure = 27s;
  network.events = {{.action = scenario::Action::kSetLoad, .end = network.warmup}};
  network.events[0].sites.resize(network.sites.size());
  std::iota(network.events[0].sites.begin(), network.events[0].sites.end(), 0);
  return network;
}

TEST(ALargeNetwork, ThatLosesHalfOfItsCoresDoesNoMoreWorkForThatAndRecovers) {
  const Record record =
      play(large_network(), {.threads = 2, .cores = 3.8, .halved_from = 12s, .halved_until = 24s});
  const auto between = [&](Duration begin, Duration end) {
    return record.total(record.sample_at(begin), record.sample_at(end));
  };
  const Tally shortage = between(12s, 24s);
  EXPECT_EQ(score(record)["violations"], 0);
  EXPECT_EQ(between(14s, 24s)[kHandshakes], 0);  // by then, a hub that had just stepped in has met all
  EXPECT_LT(shortage[kRepairRequests] / 12, 4 * record.sites.size());  // a second
  EXPECT_LT(shortage[kRepairBytes], 0.1 * shortage[kAcceptedBlockBytes]);
  EXPECT_LT(shortage[kDuplicateBytes], 0.1 * shortage[kAcceptedBlockBytes]);
  EXPECT_GT(shortage[kAcceptedBlockBytes] / 12, 0.5 * between(29s, 33s)[kAcceptedBlockBytes] / 4);

  const double slowest_ms = latencies_of(run_of(record)).samples_in({29s, 33s}).quantile(1);
  EXPECT_LT(slowest_ms, to_milliseconds(2 * record.scenario.round_trip_max()));
}

}  // namespace
}  // namespace tallyrun::sim::flow
