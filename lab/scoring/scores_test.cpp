#include "lab/scoring/scores.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tallyrun::scoring {
namespace {

using scenario::Action;

constexpr double kExact = 1e-6;

// Four sites, 100 ms apart, for 20 s without a warm-up. Each saves 1,000 bytes every 100 ms, as soon as they
// are due, and the others have them 50 ms later.
class Scoring : public testing::Test {
 protected:
  Scoring() {
    scenario.sites.assign(4, {.uplink = Rate::megabytes(1), .downlink = Rate::megabytes(1)});
    for (std::uint16_t origin = 0; origin < 4; ++origin) {
      for (Duration due{}; due < 20s; due += 100ms) {
        batches.push_back({.due = due, .saved = due, .bytes = 1000, .origin = origin});
        for (std::vector<Duration>& times : arrivals) times.push_back(due + 50ms);
      }
    }
  }

  void add_event(Action action, Period period, std::size_t site) {
    scenario.events.push_back({.action = action, .begin = period.begin, .end = period.end, .sites = {site}});
  }
  // What the site would have got in the period comes at its end.
  void stall(std::size_t site, Period period) {
    for (Duration& time : arrivals[site]) time = period.contains(time) ? period.end : time;
  }
  void refuse(const std::function<bool(const Batch&)>& which) {
    for (Batch& batch : batches) {
      if (which(batch)) batch.saved = kForever, batch.refused = true;
    }
  }

  Scores scores() const {
    scoring::Run run{scenario, batches, {}, [&](std::size_t site) { return arrivals[site]; }};
    for (const scenario::Event& event : scenario.events) run.events.push_back({event.begin, event.end});
    for (std::size_t index = 0; index < batches.size(); ++index) {
      if (batches[index].refused) continue;
      Duration& last = run.batches[index].delivered = 0s;
      for (std::size_t site = 0; site < 4; ++site) {
        if (site != batches[index].origin) last = std::max(last, arrivals[site][index]);
      }
    }
    return score(run);
  }

  scenario::Scenario scenario{.measure = 20s, .network = {.round_trips = {{100ms}}}};
  std::vector<Batch> batches;
  std::array<std::vector<Duration>, 4> arrivals;
};

// A block goes 50 ms to the voters, and their votes go as far. Through a relay, it goes 50 ms more.
TEST_F(Scoring, TheFloorOfDistanceHasADetourOnlyForWhatAnOriginCannotSendItself) {
  scenario.sites[0].offered = Rate::megabytes(0.3);
  EXPECT_NEAR(scores().floor_p99_ms, 100, kExact);
  scenario.sites[0].offered = Rate::megabytes(0.5);
  EXPECT_NEAR(scores().floor_p50_ms, 100, kExact);
  EXPECT_NEAR(scores().floor_p99_ms, 150, kExact);
}

TEST_F(Scoring, LeavesOutTheKeysThatDoNotApply) {
  const nlohmann::ordered_json calm = keys_of(scores());
  for (const char* key : {"worst_window_share", "bystander_share", "saved_size_ratio"})
    EXPECT_NEAR(calm.at(key), 1, kExact) << key;
  EXPECT_EQ(calm.at("ramp_s"), 0);
  EXPECT_FALSE(calm.contains("catch_up_s"));
  EXPECT_FALSE(calm.contains("recovery_s"));

  add_event(Action::kSlowDisk, {1s, 2s}, 0);
  const nlohmann::ordered_json faulty = keys_of(scores());
  EXPECT_TRUE(faulty.contains("catch_up_s"));
  EXPECT_FALSE(faulty.contains("worst_window_share"));
  EXPECT_FALSE(faulty.contains("ramp_s"));
}

TEST_F(Scoring, TimesTheRampFromTheFirstLoadAndOnlyUpToTheFirstMoment) {
  scenario.warmup = scenario.measure = 10s;
  refuse([](const Batch& batch) { return batch.due < 3s && batch.origin > 0; });
  // From 2.7 s on, a window lacks at most 9 of its 80 batches. From 2.6 s on, 12, which leaves exactly 85%.
  EXPECT_NEAR(scores().ramp_s.value(), 2.65, 0.06);
  refuse([](const Batch& batch) { return batch.due >= 15s; });
  EXPECT_EQ(scores().ramp_s, kInfinite);
  add_event(Action::kSetPath, {15s, 20s}, 0);
  EXPECT_NEAR(scores().ramp_s.value(), 2.65, 0.06);
}

TEST_F(Scoring, ShowsInTheWorstWindowWhatTheWholeRunHides) {
  arrivals[1][70] += 900ms;
  EXPECT_NEAR(scores().p99_ms, 50, kExact);
  EXPECT_NEAR(scores().worst_window_p99_ms.value(), 950, kExact);
  add_event(Action::kPause, {7s, 8s}, 1);
  EXPECT_NEAR(scores().worst_window_p99_ms.value(), 50, kExact);
}

TEST_F(Scoring, CountsASiteAsABystanderAgainThoughAnAbsentOriginHasBatchesThatNobodyHas) {
  add_event(Action::kKill, {2s, 4s}, 1);
  stall(1, {2s, 4500ms});
  add_event(Action::kKill, {3s, 15s}, 0);
  refuse([](const Batch& batch) { return batch.origin == 0 && Period{3s, 15s}.contains(batch.due); });
  for (std::vector<Duration>& times : arrivals) times[29] = 15100ms;  // the last that site 0 saved
  EXPECT_NEAR(scores().event_settled_s[0], 0.5, kExact);
  arrivals[2][29] = 3s;
  EXPECT_NEAR(scores().event_settled_s[0], 11.1, kExact) << "it could have fetched that";
}

TEST_F(Scoring, TakesTheWorstShareOnlyFromWindowsBetweenTwoMoments) {
  refuse([](const Batch& batch) { return Period{9s, 11s}.contains(batch.due); });
  EXPECT_EQ(scores().worst_window_share, 0);
  add_event(Action::kSetPath, {10s, 20s}, 0);
  EXPECT_NEAR(scores().worst_window_share.value(), 0.5, kExact);
}

TEST_F(Scoring, EndsARecoveryAtTheNextMomentAndExcusesOnlyWhatThatCaughtInFlight) {
  add_event(Action::kSetPath, {2s, 20s}, 0);
  add_event(Action::kPause, {10s, 12s}, 1);
  stall(1, {9850ms, 12s});
  EXPECT_EQ(scores().recovery_s, 0);
  stall(1, {9750ms, 12s});
  EXPECT_EQ(scores().recovery_s, kInfinite);
}

TEST_F(Scoring, CountsForBystandersOnlyWhatAllOfThemHadWithinTwoSeconds) {
  add_event(Action::kKill, {6s, 7s}, 3);
  stall(3, {5s, 9900ms});
  refuse([](const Batch& batch) { return batch.origin == 3 && Period{5s, 10s}.contains(batch.due); });
  EXPECT_NEAR(scores().bystander_share.value(), 1, kExact);
  // Site 2 gets ten batches of each of sites 0 and 1 too late, of the 150 that the bystanders saved.
  stall(2, {5s, 8s});
  EXPECT_NEAR(scores().bystander_share.value(), 130.0 / 150, kExact);
}

TEST_F(Scoring, TakesWhatTheOthersSavedOffTheBystandersOptimumIfLoadIsContended) {
  // Without site 3, three such uplinks carry two copies of 24,000 bytes a second.
  for (scenario::Site& site : scenario.sites) site.uplink = Rate{16'000};
  add_event(Action::kSlowDisk, {0s, 20s}, 3);
  refuse([](const Batch& batch) { return batch.origin < 2; });
  EXPECT_NEAR(scores().bystander_share.value(), 10.0 / (24 - 10), kExact);
}

TEST_F(Scoring, TimesAResumptionToTheFirstReceiptThatNoRefusalFollowsSoon) {
  add_event(Action::kPause, {1s, 2s}, 0);
  EXPECT_FALSE(scores().resume_s);
  add_event(Action::kPowerLoss, {1s, 2s}, 1);
  refuse([](const Batch& batch) { return batch.origin == 1 && Period{1s, 3s}.contains(batch.due); });
  EXPECT_NEAR(scores().resume_s.value(), 1, kExact);
  refuse([](const Batch& batch) { return batch.origin == 1 && (batch.due == 7s || batch.due == 13s); });
  EXPECT_NEAR(scores().resume_s.value(), 5.1, kExact);
  add_event(Action::kKill, {3s, 4s}, 1);
  EXPECT_NEAR(scores().resume_s.value(), 3.1, kExact);
  refuse([](const Batch& batch) { return batch.origin == 1 && batch.due > 1s; });
  EXPECT_EQ(scores().resume_s, kInfinite);
}

TEST_F(Scoring, TimesNoResumptionNearTheEndOrWithoutLoad) {
  add_event(Action::kWipe, {5s, 6s}, 1);
  add_event(Action::kKill, {1s, 2s}, 3);
  batches.resize(600);
  EXPECT_FALSE(scores().resume_s);
}

TEST_F(Scoring, WeighsTheSavedShareByBytes) {
  batches[0].bytes = 199'000;
  refuse([](const Batch& batch) { return batch.bytes > 1000; });
  EXPECT_NEAR(scores().worst_origin_saved_share.value(), 0.5, kExact);
  EXPECT_NEAR(scores().saved_share.value(), 799.0 / 998, kExact);
}

TEST_F(Scoring, NoticesAnOriginThatSavesOnlyItsSmallBatches) {
  for (std::size_t index = 0; index < 200; index += 2) batches[index].bytes = 3000;
  refuse([](const Batch& batch) { return batch.bytes == 3000; });
  EXPECT_NEAR(scores().saved_size_ratio.value(), 0.5, kExact);
  refuse([](const Batch& batch) { return batch.origin == 0 && batch.due > 9s; });
  EXPECT_NEAR(scores().saved_size_ratio.value(), 1, kExact);
}

}  // namespace
}  // namespace tallyrun::scoring
