// What one member's trouble costs the others.
#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

using scenario::Action;

// Eight members on four continents, whose streams fill 84% of every link.
class Bystanders : public testing::Test {
 protected:
  Figures play_it() const {
    Figures figures = score(play(network, {}));
    EXPECT_EQ(figures["violations"], 0);
    return figures;
  }
  void offer(Rate each) {
    for (scenario::Site& site : network.sites) site.offered = each;
  }
  void add(Action action, std::size_t site, Duration at, Duration span) {
    const Duration begin = network.warmup + at;
    network.events.push_back({.action = action, .begin = begin, .end = begin + span, .sites = {site}});
  }

  scenario::Scenario network = scenario::parse(R"(
      name = "outages"
      seed = 1
      warmup_s = 10
      measure_s = 45
      retention_s = 600
      load = { batch_bytes = [4096, 32768] }
      sites = [{ count = 2, region = "eu", uplink_mbit = 50, downlink_mbit = 50, offered_mb_s = 0.7 },
               { count = 2, region = "as", uplink_mbit = 50, downlink_mbit = 50, offered_mb_s = 0.7 },
               { count = 2, region = "na", uplink_mbit = 50, downlink_mbit = 50, offered_mb_s = 0.7 },
               { count = 2, region = "sa", uplink_mbit = 50, downlink_mbit = 50, offered_mb_s = 0.7 }]
      [network]
      regions = ["eu", "na", "as", "sa"]
      rtt_ms = [[20, 90, 170, 200], [90, 40, 160, 130], [170, 160, 50, 300], [200, 130, 300, 30]])")
                                   .value();
};

TEST_F(Bystanders, KeepTheirRateWhileOneCatchesUpAtHalfLoad) {
  offer(Rate::megabytes(0.4));
  add(Action::kKill, 2, 2s, 20s);
  const Figures figures = play_it();
  EXPECT_GT(figures["bystander_share"], 0.95);
  EXPECT_LT(figures["bystander_p99_ms"], 600);
  EXPECT_LT(figures["catch_up_s"], 25);
}

TEST_F(Bystanders, KeepTheirRateWhileOneCatchesUpOnTheLittleThatIsSpare) {
  add(Action::kKill, 2, 2s, 20s);
  const Figures figures = play_it();
  EXPECT_GT(figures["bystander_share"], 0.95);
  EXPECT_LT(figures["bystander_p99_ms"], 600);
}

TEST_F(Bystanders, GiveUpASmallPartIfNothingIsSpare) {
  offer(Rate::megabytes(1.2));
  network.measure = 100s;
  add(Action::kKill, 2, 2s, 2s);
  const Figures figures = play_it();
  EXPECT_GT(figures["bystander_share"], 0.75);
  EXPECT_LT(figures["catch_up_s"], 90) << "three seconds of the streams take a minute on a sixteenth";
}

TEST_F(Bystanders, KeepTheirRateBesideOneThatIsCutOffAgainAndAgain) {
  for (Duration at = 1s; at < network.measure; at += 8s) add(Action::kCut, 2, at, 4s);
  for (scenario::Event& cut : network.events) cut.from = {0, 1, 3, 4, 5, 6, 7};
  EXPECT_GT(play_it()["bystander_share"], 0.95);
}

TEST_F(Bystanders, KeepTheirRateBesideSyncsOfASecond) {
  add(Action::kSlowDisk, 2, 2s, 30s);
  network.events[0].sync_delay = 1s;
  const Figures figures = play_it();
  EXPECT_GT(figures["bystander_share"], 0.95);
  EXPECT_LT(figures["bystander_p99_ms"], 600);
}

// Its quorum needs all but one of those who are left.
TEST(ALostRegion, DelaysTheOthersLittleWhenItFallsAndWhenItReturns) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "this takes many seconds even without a sanitizer";
#endif
  const auto network = scenario::parse(R"(
      name = "region"
      seed = 1
      warmup_s = 5
      measure_s = 12
      load = { batch_bytes = [4096, 32768] }
      sites = [{ count = 5, region = "eu", uplink_mbit = 40, downlink_mbit = 60, offered_mb_s = 0.2 },
               { count = 5, region = "na", uplink_mbit = 40, downlink_mbit = 60, offered_mb_s = 0.15 },
               { count = 4, region = "as", uplink_mbit = 25, downlink_mbit = 60, offered_mb_s = 0.15 },
               { count = 4, region = "sa", uplink_mbit = 10, downlink_mbit = 60, offered_mb_s = 0.1 }]
      events = [{ at_s = 1, do = "power_loss", sites = [0, 1, 2, 3, 4], for_s = 6 }]
      [network]
      regions = ["eu", "na", "as", "sa"]
      rtt_ms = [[20, 90, 170, 200], [90, 40, 160, 130], [170, 160, 50, 300], [200, 130, 300, 30]])");
  const Figures figures = score(play(network.value(), {}));
  EXPECT_EQ(figures["violations"], 0);
  EXPECT_GT(figures["bystander_share"], 0.95);
  EXPECT_LT(figures["bystander_p99_ms"], 600);
}

using KnownIssueOfRollingRestarts = Bystanders;

TEST_F(KnownIssueOfRollingRestarts, TheOthersKeepTheirRateThoughOneRestartsEveryFiveSeconds) {
  for (std::size_t site = 0; site < 8; ++site) add(Action::kKill, site, 1s + 5s * site, 2s);
  const Figures figures = play_it();
  EXPECTED_TO_FAIL(EXPECT_GT(figures["bystander_share"], 0.95));
}

}  // namespace
}  // namespace tallyrun::sim::flow
