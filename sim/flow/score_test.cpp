#include "sim/flow/score.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tallyrun::sim::flow {
namespace {

// Three sites, 100 ms apart. Site 0 saves a batch of 1,000 bytes every 100 ms, which the others have 50 ms
// later.
class Score : public testing::Test {
 protected:
  Score() {
    const scenario::Site site{.uplink = Rate::megabytes(1), .downlink = Rate::megabytes(1)};
    record_.scenario = {.measure = 10s, .network = {.round_trips = {{100ms}}}, .sites = {site, site, site}};
    record_.sample_times = {0s, 10s};
    record_.sites.assign(3, {.accepted_at = {{}, {}, {}}, .committed_at = {{}, {}, {}}, .samples = {{}, {}}});
    for (std::size_t index = 0; index < 100; ++index) {
      const Duration due = 100ms * static_cast<int>(index);
      record_.sites[0].offers.push_back({due, 1000 - scenario::kSignatureBytes});
      record_.sites[0].blocks.push_back(
          {.first_offer = index, .batches = 1, .batch_bytes = 1000, .saved_at = due + 2ms});
      for (const std::size_t receiver : {1, 2}) record_.sites[receiver].accepted_at[0].push_back(due + 52ms);
    }
  }

  void hold_back(std::size_t site, scoring::Period period) {
    for (Duration& time : record_.sites[site].accepted_at[0])
      time = period.contains(time) ? period.end : time;
  }
  double figure(const char* key) const { return score(record_).at(key); }

  Record record_;
};

TEST_F(Score, IsTheWholeOptimumWhenAllThatWasOfferedArrives) {
  EXPECT_NEAR(figure("goodput_mb_s"), 0.01, 1e-9);
  EXPECT_NEAR(figure("share_of_optimum"), 1, 1e-9);
  EXPECT_NEAR(figure("p99_ms"), 50, 1e-6);
  EXPECT_NEAR(figure("submit_p99_ms"), 52, 1e-6);
  EXPECT_EQ(figure("violations"), 0);
}

TEST_F(Score, CountsABatchThatOneSiteNeverGotAsAViolation) {
  record_.sites[2].accepted_at[0].pop_back();
  EXPECT_EQ(figure("violations"), 1);
  EXPECT_EQ(figure("max_ms"), INFINITY);
  EXPECT_NEAR(figure("share_of_optimum"), 0.99, 1e-9);
}

TEST_F(Score, CountsARefusedBatchAsInfinitelyLate) {
  record_.sites[1].offers = {{1s, 100}, {2s, 100}};
  EXPECT_EQ(figure("refused"), 2);
  EXPECT_EQ(figure("submit_p99_ms"), INFINITY);
  EXPECT_EQ(figure("worst_origin_share"), 0);
}

TEST_F(Score, ExcusesAPausedSiteUntilItHasCaughtUpButNobodyElse) {
  record_.scenario.events = {{.action = scenario::Action::kPause, .begin = 2s, .end = 4s, .sites = {2}}};
  hold_back(2, {2s, 5s});
  EXPECT_NEAR(figure("catch_up_s"), 1, 1e-6);
  EXPECT_NEAR(figure("max_ms"), 2998, 1e-6);
  EXPECT_NEAR(figure("bystander_max_ms"), 50, 1e-6);
  hold_back(1, {3s, 3500ms});
  EXPECT_NEAR(figure("bystander_max_ms"), 498, 1e-6);
}

TEST_F(Score, TimesRecoveryUntilEveryLaterWindowIsHealthy) {
  record_.scenario.events = {{.action = scenario::Action::kSetLink, .begin = 1s, .end = 10s, .sites = {2}}};
  EXPECT_EQ(figure("recovery_s"), 0);
  hold_back(2, {3s, 4s});
  EXPECT_NEAR(figure("recovery_s"), 2.8, 1e-6);
  hold_back(2, {9s, 10s});
  EXPECT_EQ(figure("recovery_s"), INFINITY);
}

}  // namespace
}  // namespace tallyrun::sim::flow
