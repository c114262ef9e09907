// Lateness must not make work. Time is simulated, so these cannot flake.
#include <gtest/gtest.h>

#include <numeric>

#include "lab/scoring/series.h"
#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"
#include "sim/flow/test_scenarios.h"

namespace tallyrun::sim::flow {
namespace {

// Every eighth member of `thousand`, with all of its load. As in the lab, they meet before that begins.
scenario::Scenario large_network() {
  constexpr std::size_t kEvery = 8;
  scenario::Scenario network = scenario::read("scenarios/thousand.toml").value();
  std::size_t index = 0;
  std::erase_if(network.sites, [&](const scenario::Site&) { return index++ % kEvery != 0; });
  for (scenario::Site& site : network.sites) site.offered = site.offered * kEvery;
  network.committee = {0, 1, 2, 16, 31, 38, 39, 47, 62, 70, 71, 79, 93, 100, 109, 113};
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

// The hosts are about as late as they tolerate, and now and then more, whatever they take in.
TEST(ACrowdedMachine, CarriesAllOfALightLoad) {
  const Figures figures =
      score(play(seven_alike(Rate::megabytes(0.04), 60s), {.threads = 2, .crowded = 40ms}));
  EXPECT_EQ(figures["violations"], 0);
  EXPECT_GT(figures["share_of_optimum"], 0.9);
}

// The member is muted meanwhile, so afterwards it gets only what it can afford to ask for.
TEST(ACrowdedMachine, LetsAMemberCatchUpSoonAfterItsDownlinkWasNarrow) {
  for (const double megabits : {0.1, 0.3, 1.0}) {
    scenario::Scenario network = seven_alike(Rate::megabytes(0.1), 50s);
    network.events = {{.action = scenario::Action::kSetLink,
                       .begin = 11s,
                       .end = 23s,
                       .sites = {0},
                       .downlink = Rate::megabits(megabits)}};
    const Record record = play(network, {.threads = 2, .crowded = 10ms});
    EXPECT_EQ(score(record)["violations"], 0);
    EXPECT_LT(latencies_of(run_of(record)).samples_in({48s, 60s}).quantile(1), 2000) << megabits;
  }
}

// Other programs make every turn late. The last member misses 30 s of a flood.
TEST(ACrowdedMachine, LetsAMemberThatIsFarBehindCatchUpWithAFlood) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "this takes many seconds even without a sanitizer";
#endif
  const auto network = scenario::parse(R"(
      name = "crowded"
      seed = 1
      warmup_s = 5
      measure_s = 100
      network = { regions = ["a"], rtt_ms = [[60]] }
      load = { batch_bytes = [30000, 30000] }
      sites = [{ count = 4, region = "a", uplink_mbit = 40, downlink_mbit = 80, offered_mb_s = 2 },
               { count = 4, region = "a", uplink_mbit = 40, downlink_mbit = 80, offered_mb_s = 0.02 }]
      events = [{ at_s = 1, do = "kill", sites = [7], for_s = 30 }])");
  const Record record = play(network.value(), {.threads = 2, .crowded = 20ms});
  EXPECT_EQ(score(record)["violations"], 0);

  // While the flood still lasts, it is less than five seconds behind.
  for (std::size_t origin = 0; origin < 4; ++origin) {
    const std::vector<Block>& blocks = record.sites[origin].blocks;
    const auto saved = std::ranges::lower_bound(blocks, Duration{95s}, {}, &Block::saved_at) - blocks.begin();
    const std::vector<Duration>& accepted_at = record.sites.back().accepted_at[origin];
    EXPECT_GE(std::ranges::lower_bound(accepted_at, Duration{100s}) - accepted_at.begin(), saved);
  }
}

// That peer is often too busy to answer, and there is no other to ask.
TEST(ACrowdedMachine, KeepsUpThroughASinglePeer) {
  scenario::Scenario network = scenario::parse(R"(
      name = "one peer"
      seed = 1
      warmup_s = 5
      measure_s = 60
      network = { regions = ["a"], rtt_ms = [[2]] }
      load = { batch_bytes = [300, 8000] }
      sites = [{ count = 7, region = "a", uplink_mbit = 40, downlink_mbit = 80, offered_mb_s = 0.05 }]
      events = [{ at_s = 5, for_s = 60, do = "cut", sites = [1, 2, 3, 5, 6], from = [4], one_way = true }])")
                                   .value();
  ASSERT_LT(score(play(network, {.threads = 2}))["max_ms"], 4000);
  const Figures figures = score(play(network, {.threads = 2, .crowded = 40ms}));
  ASSERT_EQ(figures["violations"], 0);
  EXPECT_LT(figures["max_ms"], 4000);
}

TEST(HostsThatWaitForACore, ShareByWeight) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "too slow under a sanitizer";
#endif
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
  EXPECT_GT(heavy_to_light(20ms), 2.5);
}

// Four nodes with the default settings, on one busy machine.
TEST(HostsThatWaitForACore, FindTheirUndeclaredLinksInSeconds) {
  scenario::Scenario network = seven_alike(Rate::megabytes(3.75), 5s);
  network.warmup = 4s;
  network.sites.resize(4);
  for (scenario::Site& site : network.sites) {
    site.uplink = site.downlink = Rate::megabits(10'000);
    site.declared_uplink = site.declared_downlink = {};
  }
  EXPECT_GT(score(play(network, {.crowded = 15ms}))["share_of_optimum"], 0.9);
}

}  // namespace
}  // namespace tallyrun::sim::flow
