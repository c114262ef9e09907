#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "lab/judge/example_run.h"

namespace tallyrun::lab {
namespace {

constexpr double kExact = 1e-6;

TEST(Scores, CountEachBatchOnceAndWaitForTheLastOtherSite) {
  const Report report = ExampleRun{}.report();
  EXPECT_NEAR(report.optimum_mb_s, 0.3, kExact);
  EXPECT_NEAR(report.goodput_mb_s, 0.3, kExact);
  EXPECT_NEAR(report.worst_origin_share, 1, kExact);
  EXPECT_EQ(report.saved, 300);
  EXPECT_NEAR(report.p99_ms, 70, kExact);
  EXPECT_NEAR(report.origins[2].p99_ms, 60, kExact);
  EXPECT_NEAR(report.submit_p99_ms, 75, kExact);
  EXPECT_NEAR(report.bystander_max_ms, 70, kExact);
}

TEST(Scores, TakeTheOptimumFromTheTrueLinksForAsLongAsTheyHold) {
  // At 0.8 Mbit/s, three uplinks carry two copies of 0.15 MB/s.
  EXPECT_NEAR(ExampleRun("", "0.8").report().optimum_mb_s, 0.15, kExact);
  const ExampleRun run{R"({at_s = 2, for_s = 4, do = "set_link", sites = [0, 1, 2], uplink_mbit = 0.8})"};
  EXPECT_NEAR(run.report().optimum_mb_s, 0.6 * 0.3 + 0.4 * 0.15, kExact);
}

TEST(Scores, ShowAStarvedOriginAndTreatARefusalAsInfinitelyLate) {
  ExampleRun run;
  for (Serial serial = 70; serial < ExampleRun::kBatches; ++serial) {
    run.offer(1, serial).outcome = Outcome::kRefused;
    for (std::size_t site = 0; site < 3; ++site) run.withhold(site, 1, serial);
  }
  const Report report = run.report();
  EXPECT_EQ(report.violations.count(), 0);
  EXPECT_EQ(report.refused, 50);
  EXPECT_NEAR(report.worst_origin_share, 0.5, kExact);
  EXPECT_NEAR(report.share_of_optimum, 2.5 / 3, kExact);
  EXPECT_EQ(report.submit_p99_ms, kInfinite);
  EXPECT_NEAR(report.p99_ms, 70, kExact);
}

TEST(Scores, WriteABatchThatNeverArrivedAsNull) {
  ExampleRun run;
  run.withhold(1, 0, 119);
  const auto json = nlohmann::json::parse(to_json(run.report()));
  EXPECT_TRUE(json.at("max_ms").is_null());
  EXPECT_TRUE(json.at("p99_ms").is_number());
  EXPECT_EQ(json.at("violations"), 1);
}

TEST(Scores, LeaveOutAFaultsSitesOnlyUntilTheyHaveCaughtUp) {
  ExampleRun run{R"({at_s = 2, for_s = 1, do = "cut", sites = [2], from = [1]})"};
  run.stall(2, 4s, 6500ms);
  EXPECT_NEAR(run.report().catch_up_s.value(), 1.5, kExact);
  EXPECT_NEAR(run.report().max_ms, 2495, kExact);
  EXPECT_NEAR(run.report().bystander_max_ms, 70, kExact);

  run.stall(1, 4s, 4505ms);
  EXPECT_NEAR(run.report().bystander_max_ms, 500, kExact);
  run.stall(2, 9s, 9805ms);
  EXPECT_NEAR(run.report().bystander_max_ms, 800, kExact);
}

TEST(Scores, SayThatASiteWhichLacksABatchNeverCaughtUp) {
  ExampleRun run{R"({at_s = 2, for_s = 1, do = "kill", sites = [2]})"};
  run.withhold(2, 0, 45);
  EXPECT_EQ(run.report().catch_up_s, kInfinite);
}

TEST(Scores, TimeARecoveryToTheEndOfTheLastBadWindow) {
  ExampleRun run{R"({at_s = 2, do = "set_link", sites = [0], uplink_mbit = 50})"};
  EXPECT_EQ(run.report().recovery_s, 0);
  // The last batch that takes two round trips is saved at 6.705 s.
  run.stall(1, 6s, 7s);
  EXPECT_NEAR(run.report().recovery_s.value(), 2.8, kExact);
  run.stall(1, 11s, 12s);
  EXPECT_EQ(run.report().recovery_s, kInfinite);
}

TEST(Scores, ShowBatchesThatTheNextChangeDelayedInTheWorstWindowAndNotInTheRecovery) {
  ExampleRun run{R"({at_s = 2, for_s = 3, do = "set_link", sites = [0], uplink_mbit = 50})"};
  run.delivery(1, 0, 69)->seen = ExampleRun::seen_at(7200ms);
  EXPECT_EQ(run.report().recovery_s, 0);
  EXPECT_NEAR(run.report().worst_window_p99_ms.value(), 295, kExact);
}

TEST(Scores, WeighPlanMovesByTraffic) {
  ExampleRun run;
  run.history.sites[0].plan_moves = {{500ms, 1500ms, 1}, {5500ms, 6500ms, 0.375}, {6500ms, 7500ms, 0.5}};
  run.history.sites[1].plan_moves = {{5500ms, 6500ms, 0.375}};
  EXPECT_NEAR(run.report().plan_churn, 0.25, kExact);
}

TEST(Scores, TakeCostsFromTheScoredPeriod) {
  ExampleRun run;
  EXPECT_TRUE(std::isnan(run.report().peak_rss_mb));
  for (SiteHistory& site : run.history.sites) {
    site.usage = {{2s, 9, 5'000'000, 7'000'000}, {22s, 19, 8'000'000, 12'000'000}};
  }
  EXPECT_NEAR(run.report().wire_expansion, 1.25, kExact);
  EXPECT_NEAR(run.report().node_cores, 0.5, kExact);
  EXPECT_NEAR(run.report().peak_rss_mb, 8, kExact);
}

TEST(Scores, DistrustALabThatRanLate) {
  for (Punctuality History::*part : {&History::emulator, &History::clients}) {
    ExampleRun run;
    run.history.*part = {1000, 10};
    EXPECT_TRUE(run.report().lab_valid);
    run.history.*part = {1000, 11};
    EXPECT_FALSE(run.report().lab_valid);
  }
}

}  // namespace
}  // namespace tallyrun::lab
