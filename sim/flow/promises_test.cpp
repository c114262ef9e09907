// The promises of speed, on networks small enough to play in a second. Time is simulated, so they cannot
// flake.
#include <gtest/gtest.h>

#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

using scenario::Action;

// Eight saturated sites on four continents, whose busiest origins have the smallest uplinks.
class Promises : public testing::Test {
 protected:
  Figures play_it(bool relaying = true) const {
    const Record record = play(network, {.relaying = relaying});
    Figures figures = score(record);
    EXPECT_EQ(figures["violations"], 0);
    return figures;
  }
  void expect_kept() const {
    const Figures figures = play_it();
    EXPECT_GT(figures["share_of_optimum"], 0.9);
    EXPECT_GT(figures["worst_origin_share"], 0.8);
    EXPECT_LT(figures["p99_ms"], two_round_trips_ms());
  }
  double two_round_trips_ms() const { return to_milliseconds(2 * network.round_trip_max()); }
  void lighten_load() {
    for (scenario::Site& site : network.sites) site.offered = Rate::megabytes(0.15);
  }

  scenario::Scenario network = scenario::read("scenarios/eight.toml").value();
};

TEST_F(Promises, HoldWhenTheUplinksAreFull) { expect_kept(); }

// The lab's tests wait for these amounts, since their machine may be slow.
TEST_F(Promises, IncludeThatFullUplinksSaveMuchAndRefuseTheRest) {
  const Figures figures = play_it();
  EXPECT_GT(figures["saved"], 1000);
  EXPECT_GT(figures["refused"], 0);
}

TEST_F(Promises, IncludeThatEverySiteSavesAmongEveryKindOfEvent) {
  network = scenario::read("lab/short-faults.toml").value();
  const Record record = play(network, {});
  EXPECT_EQ(score(record)["violations"], 0);
  for (const SiteRecord& site : record.sites) {
    std::size_t saved = 0;
    for (const Block& block : site.blocks) saved += network.scores(block.saved_at) ? block.batches : 0;
    EXPECT_GT(saved, 100);
  }
}

// A quorum at home needs one vote from overseas. If its chunks waited in the queues, the median were 402 ms.
TEST_F(Promises, IncludeThatTheDecidingVoteWaitsInNoQueue) {
  network = scenario::parse(R"(
      name = "two-shores"
      seed = 1
      warmup_s = 6
      measure_s = 4
      network = { regions = ["home", "overseas"], rtt_ms = [[10, 300], [300, 10]] }
      load = { batch_bytes = [4096, 16384] }
      sites = [{ count = 10, region = "home", uplink_mbit = 20, downlink_mbit = 40, offered_mb_s = 0.5 },
               { count = 6, region = "overseas", uplink_mbit = 20, downlink_mbit = 40, offered_mb_s = 0.5 }])")
                .value();
  const Figures figures = play_it();
  EXPECT_LT(figures["p50_ms"], 385);
  EXPECT_GT(figures["share_of_optimum"], 0.9);
  EXPECT_LT(figures["uplink_percent"]["duplicates"], 0.1);
}

TEST_F(Promises, HoldBehindPolicers) {
  network.network.policed = true;
  network = scale(network, 3);
  network.warmup = 20s;
  expect_kept();
}

TEST_F(Promises, HoldWhenOneDownlinkIsTheLimit) {
  network.sites[3].downlink = network.sites[3].declared_downlink = Rate::megabits(12);
  expect_kept();
}

TEST_F(Promises, HoldWhenThreeDownlinksAreTheLimit) {
  for (const std::size_t site : {0, 1, 2}) {
    network.sites[site].downlink = network.sites[site].declared_downlink = Rate::megabits(7);
    network.sites[site].offered = Rate::megabytes(site == 0 ? 0.28 : 1);
  }
  expect_kept();
}

TEST_F(Promises, HoldWhenAllOriginsSurgeAtOnce) {
  for (scenario::Site& site : network.sites) site.offered = Rate::megabytes(0.01);
  network.events = {
      {.action = Action::kSetLoad, .begin = 20s, .end = 25s, .sites = {0, 1, 2, 3, 4, 5, 6, 7}}};
  network.events[0].offered = Rate::megabytes(2);
  EXPECT_LT(play_it()["p99_ms"], two_round_trips_ms());
}

// Every link is full both ways, and memory holds only two round trips of it.
TEST_F(Promises, HoldAgainSoonAfterOneOfThreeFullMembersHasStalled) {
  network = scale(scenario::read("scenarios/full-rate.toml").value(), 0.05);
  network.warmup = 8s;
  network.measure = 3s;
  network.events = {{.action = Action::kPause, .begin = 4s, .end = 4300ms, .sites = {0}}};
  expect_kept();
}

// No origin gives work to a relay that slow, so nothing shows that it is fast again.
TEST_F(Promises, HoldAsBeforeWhenUplinksThatFellFarAreBack) {
  for (std::size_t index = 0; index < network.sites.size(); ++index) {
    scenario::Site& site = network.sites[index];
    site.uplink = site.declared_uplink = Rate::megabits(40);
    site.downlink = site.declared_downlink = Rate::megabits(100);
    site.offered = Rate::megabytes(index < 2 ? 4 : 0);
  }
  network.measure = 10s;
  const double undisturbed = play_it()["share_of_optimum"];
  network.events = {{.action = Action::kSetLink, .begin = 5s, .end = 20s, .sites = {4, 5, 6, 7}}};
  network.events[0].uplink = Rate::megabits(0.4);
  network.warmup = 90s;  // a rest of up to 15 s, and 46 s to drift up a hundredfold
  EXPECT_GT(play_it()["share_of_optimum"], 0.95 * undisturbed);
}

// All news of the relays' queues is equally old, so the origins would swing together.
TEST_F(Promises, HoldForTwoOriginsFarFromAllTheirRelays) {
  const absl::StatusOr<scenario::Scenario> far_relays = scenario::parse(R"(
      name = "far-relays"
      seed = 1
      warmup_s = 5
      measure_s = 10
      network = { regions = ["a", "b"], rtt_ms = [[60, 200], [200, 60]] }
      load = { batch_bytes = [4096, 65536] }
      sites = [{ count = 2, region = "a", uplink_mbit = 40, downlink_mbit = 100, offered_mb_s = 4 },
               { count = 6, region = "b", uplink_mbit = 40, downlink_mbit = 100, offered_mb_s = 0 }])");
  network = far_relays.value();
  expect_kept();
}

TEST_F(Promises, HoldForOriginsOfUnequalWeight) {
  network.sites[2].weight = 3;
  expect_kept();
}

TEST_F(Promises, HoldWhenNoCapacityIsDeclared) {
  for (scenario::Site& site : network.sites) site.declared_uplink = site.declared_downlink = Rate{};
  expect_kept();
}

TEST_F(Promises, HoldThroughALittleRandomLoss) {
  network.network.loss = 0.001;
  expect_kept();
}

TEST_F(Promises, HoldThroughRunsOfLosses) {
  network.network.loss = 0.005;
  network.network.loss_burst = 3.3;
  expect_kept();
}

// Two streams take three quarters of their uplinks, and those members relay with the rest.
TEST_F(Promises, IncludeThatRelayingTakesNothingFromANarrowOriginsOwnStream) {
  network.network.loss = 0.005;
  network.network.loss_burst = 3.3;
  for (network.seed = 2; network.seed <= 4; ++network.seed)
    EXPECT_GT(play_it()["worst_origin_share"], 0.85) << network.seed;
}

TEST_F(Promises, HoldWhenSomeMembersSitBehindTunnels) {
  network.sites[0].mtu = 1400;
  network.sites[3].mtu = 1280;
  expect_kept();
}

// Half of the cores that the nodes would need.
TEST_F(Promises, CostGoodputAndNotDelayWhenTheHostsAreShortOfCpu) {
  const Figures figures = score(play(network, {.cores = 0.5}));
  EXPECT_EQ(figures["violations"], 0);
  EXPECT_GT(figures["share_of_optimum"], 0.4);
  EXPECT_GT(figures["worst_origin_share"], 0.35);
  EXPECT_LT(figures["p99_ms"], two_round_trips_ms());
}

TEST_F(Promises, CostAWakeUpOnlyEveryTwoMillisecondsHoweverManyDatagramsCome) {
  EXPECT_LT(play_it()["turns_per_s"], 550);
}

TEST_F(Promises, AreOutOfReachWithoutRelays) {
  EXPECT_LT(play_it(/*relaying=*/false)["share_of_optimum"], 0.7);
}

TEST_F(Promises, HoldForTheOthersWhileTheLargestRelayIsPaused) {
  lighten_load();
  network.events = {{.action = Action::kPause, .begin = 14s, .end = 18s, .sites = {0}}};
  EXPECT_LT(play_it()["bystander_p99_ms"], two_round_trips_ms());
}

// All that it missed still reaches it, or that would count as a violation.
TEST_F(Promises, HoldForTheOthersWhileOneDownlinkIsBelowTheFloor) {
  lighten_load();
  network.events = {{.action = Action::kSetLink, .begin = 5s, .end = 20s, .sites = {3}}};
  network.events[0].downlink = Rate::megabits(0.4);
  const Record record = play(network, {});
  EXPECT_EQ(score(record)["violations"], 0);

  std::size_t bytes = 0;
  for (std::size_t index = 0; const Block& block : record.sites[0].blocks) {
    const Duration accepted_at = record.sites[1].accepted_at[0].at(index++);
    if (block.saved_at < 15s || block.saved_at >= 20s) continue;
    bytes += block.range.size();
    EXPECT_LT(accepted_at - block.saved_at, 2 * network.round_trip_max());
  }
  EXPECT_GT(static_cast<double>(bytes), network.sites[0].offered.bytes_in(5s) * 0.8);
}

// One datagram takes longer to go round than a usual round, and a neighbour has it that much sooner.
TEST_F(Promises, CostHardlyAnyRepairsOnNarrowLinks) {
  network = scenario::parse(R"(
      name = "narrow"
      seed = 1
      warmup_s = 5
      measure_s = 5
      network = { regions = ["a", "b"], rtt_ms = [[10, 150], [150, 10]] }
      load = { batch_bytes = [256, 837] }
      sites = [{ count = 12, region = "a", uplink_mbit = 3, downlink_mbit = 10, offered_mb_s = 0.05 },
               { count = 12, region = "b", uplink_mbit = 3, downlink_mbit = 10, offered_mb_s = 0.05 }])")
                .value();
  const Figures figures = play_it();
  EXPECT_LT(figures["repair_requests"], figures["saved"].get<double>() / 10);
}

TEST_F(Promises, CostNoRefusalAndNoRepairBelowTheOptimum) {
  lighten_load();
  for (network.seed = 1; network.seed <= 4; ++network.seed) {
    const Figures figures = play_it();
    EXPECT_EQ(figures["refused"], 0);
    EXPECT_EQ(figures["repair_requests"], 0);
  }
}

}  // namespace
}  // namespace tallyrun::sim::flow
