#include "sim/flow/play.h"

#include <gmock/gmock.h>

#include "scenario/parse.h"
#include "sim/flow/draw.h"
#include "sim/flow/summary.h"

namespace tallyrun::sim::flow {
namespace {

using scenario::Action;

Figures score_of(const scenario::Scenario& scenario, std::size_t threads) {
  const Record record = play(scenario, {.threads = threads});
  return score(record);
}

scenario::Scenario troubled() {
  scenario::Scenario scenario = scenario::read("scenarios/eight.toml").value();
  scenario.network.loss = 0.001;
  scenario.network.jitter = 2ms;
  scenario.events = {
      {.action = Action::kPause, .begin = 11s, .end = 13s, .sites = {0}},
      {.action = Action::kKill, .begin = 12s, .end = 15s, .sites = {2}},
      {.action = Action::kSetLink, .begin = 14s, .end = 20s, .sites = {1}, .uplink = Rate::megabits(10)},
      {.action = Action::kRollback, .begin = 17s, .end = 18s, .sites = {6}, .age = 3s},
      {.action = Action::kCut, .begin = 19s, .end = 23s, .sites = {4}, .from = {0, 1, 5}}};
  return scenario;
}

TEST(Play, GivesTheSameFiguresOnAnyNumberOfThreads) {
  EXPECT_EQ(score_of(troubled(), 1).dump(), score_of(troubled(), 3).dump());
}

TEST(Play, DeliversEverySavedBatchThroughLossAndFaults) {
  const Figures figures = score_of(troubled(), 2);
  EXPECT_GT(figures["saved"], 1000);
  EXPECT_EQ(figures["violations"], 0);
}

TEST(Play, SavesNothingSoonerThanASlowDiskAllows) {
  scenario::Scenario scenario = troubled();
  scenario.events = {
      {.action = Action::kSlowDisk, .begin = 12s, .end = 16s, .sites = {0}, .sync_delay = 400ms}};
  const Record record = play(scenario, {});
  const scoring::Run run = run_of(record);
  const auto quickest = [&](std::size_t origin, scoring::Period period) {
    Duration least = scoring::kForever;
    for (const scoring::Batch& batch : run.due_in(origin, period))
      least = std::min(least, batch.saved - batch.due);
    return least;
  };
  EXPECT_THAT(quickest(0, {12s, 14s}), testing::AllOf(testing::Gt(400ms), testing::Lt(2s)));
  EXPECT_LT(quickest(1, {12s, 14s}), 400ms);
  EXPECT_LT(quickest(0, {20s, 25s}), 400ms);
}

TEST(Summary, CountsCollapsesAmongAllAndKeptPromisesOnlyAmongThoseWithLittleLoss) {
  const Figures good{{"violations", 0},
                     {"share_of_optimum", 0.95},
                     {"worst_origin_share", 0.9},
                     {"p99_ms", 599},
                     {"round_trip_ms", 300}};
  std::vector<Figures> scores(4, good);
  std::vector<scenario::Scenario> scenarios(4, {.network = {.loss = 0.01}});
  scores[1]["saved_size_ratio"] = 0.8;
  scores[2]["p99_ms"] = 600;
  scores[3]["share_of_optimum"] = 0.4;
  scenarios[3].events = {{.action = Action::kSetPath, .loss = 0.02}};
  EXPECT_THAT(summarise(scenarios, scores),
              testing::HasSubstr("1 of 4 under half of their optimum\n1 of the 3 with"));
}

TEST(Stream, ReadsTheSameBytesInAnyPiecesAndNoticesAWrongOne) {
  Stream stream{troubled(), 0};
  stream.append({.range = {0, 40000}});
  stream.append({.range = {40000, 40300}});
  Bytes pieces;
  for (Offset at = 40000; at < 40300; at += 3)
    std::ranges::copy(stream.read({at, at + 3}).view(), std::back_inserter(pieces));

  EXPECT_EQ(pieces[0] + 256 * pieces[1], 300);
  EXPECT_TRUE(stream.matches(stream.blocks()[0], stream.read({0, 40300}).view().first(40000)));
  EXPECT_TRUE(stream.matches(stream.blocks()[1], pieces));
  pieces.back() ^= 1;
  EXPECT_FALSE(stream.matches(stream.blocks()[1], pieces));
}

TEST(DrawScenario, WritesValidFilesWhoseLightLoadFitsTheLinks) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const auto scenario = scenario::parse(draw_scenario(seed));
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    Rate offered;
    for (const scenario::Site& site : scenario->sites) offered += site.offered;
    EXPECT_EQ(plan::optimum(scenario->plan_at(0s)) / offered > 1 - 1e-9, scenario->name.starts_with("light"))
        << seed;
  }
}

TEST(DrawScenario, WideOnesAreValidAndIncludeLargeNetworksAndOutages) {
  std::size_t sites_most = 0, outages = 0;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const auto scenario = scenario::parse(draw_scenario(seed, /*wide=*/true));
    ASSERT_TRUE(scenario.ok()) << scenario.status();
    sites_most = std::max(sites_most, scenario->sites.size());
    outages += scenario->name.ends_with("outage") ? 1 : 0;
  }
  EXPECT_GT(sites_most, 150U);
  EXPECT_GT(outages, 3U);
}

TEST(DrawScenario, DrawsEveryImpairment) {
  std::string all;
  for (std::uint64_t seed = 0; seed < 50; ++seed) all += draw_scenario(seed);
  for (const char* key : {"loss_burst", "jitter_in_order", "mtu", "extra_rtt_ms", "rate_mbit", "lossy-paths",
                          "sync_ms", "undeclared"})
    EXPECT_THAT(all, testing::HasSubstr(key));
}

}  // namespace
}  // namespace tallyrun::sim::flow
