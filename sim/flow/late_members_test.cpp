// A few members' hosts stand still for much of the time, and the others must not pay for it.
#include <gtest/gtest.h>

#include <map>

#include "scenario/parse.h"
#include "sim/flow/play.h"
#include "sim/flow/score.h"

namespace tallyrun::sim::flow {
namespace {

// Twelve saturated members. The first of each region is late.
class LateMembers : public testing::Test {
 protected:
  Record play_with(scenario::Stalls stalls) {
    return play(network, {.threads = 2, .stalls = stalls, .late = late, .reads_committed = true});
  }
  // As a part of the truth.
  double uplink_seen(const Record& record, std::size_t site, Duration time) const {
    return record.sites[site].samples[record.sample_at(time)].claims.value().self.uplink /
           network.sites[site].uplink;
  }

  std::set<std::size_t> late{0, 6};
  scenario::Scenario network = scenario::parse(R"(
      name = "late members"
      seed = 1
      warmup_s = 8
      measure_s = 8
      network = { regions = ["a", "b"], rtt_ms = [[20, 300], [300, 20]] }
      load = { batch_bytes = [4000, 16000] }
      sites = [{ count = 6, region = "a", uplink_mbit = 20, downlink_mbit = 60, offered_mb_s = 0.5 },
               { count = 6, region = "b", uplink_mbit = 20, downlink_mbit = 60, offered_mb_s = 0.5 }])")
                                   .value();
};

// A batch may wait for a stop at its origin or relay, and for another at its reader.
TEST_F(LateMembers, AddNoMoreThanTwoOfTheirStopsToTheTail) {
  const double punctual_ms = score(play_with({}))["p99_ms"];
  for (const scenario::Stalls stalls : {scenario::Stalls{60ms, 100ms}, scenario::Stalls{100ms, 250ms}}) {
    const Figures figures = score(play_with(stalls));
    EXPECT_EQ(figures["violations"], 0);
    EXPECT_LT(figures["p99_ms"], punctual_ms + 2 * to_milliseconds(stalls.length));
  }
}

// Without the two uplinks it would be under 0.79.
TEST_F(LateMembers, StillRelayWhileTheyRun) {
  EXPECT_GT(score(play_with({30ms, 100ms}))["share_of_optimum"], 0.9);
}

TEST_F(LateMembers, MakeUpForTheTimeInWhichTheyCouldAdmitNothing) {
  const Figures figures = score(play_with({150ms, 400ms}));
  EXPECT_GT(figures["worst_origin_share"].get<double>() / figures["share_of_optimum"].get<double>(), 0.92);
}

TEST_F(LateMembers, UseTheirUplinksAgainSoonAfterADip) {
  network.events = {{.action = scenario::Action::kSetLink,
                     .begin = 3s,
                     .end = 7s,
                     .sites = {0},
                     .uplink = Rate::megabits(5)}};
  network.measure = 10s;
  const Record record = play_with({60ms, 100ms});
  EXPECT_GT(uplink_seen(record, 0, 17s), 0.9);
}

// The link is then probed so seldom that every sample has a stop in it.
TEST_F(LateMembers, UseTheirUplinksAgainAfterADeepDip) {
  network.events = {{.action = scenario::Action::kSetLink,
                     .begin = 3s,
                     .end = 7s,
                     .sites = {0, 6},
                     .uplink = Rate::megabits(2)}};
  network.measure = 16s;
  const Record record = play_with({30ms, 50ms});
  for (const std::size_t site : late) EXPECT_GT(uplink_seen(record, site, 23s), 0.9);
}

TEST_F(LateMembers, FindTheirUplinksWhateverWasDeclared) {
  const std::map<std::size_t, double> parts_declared{{0, 0}, {1, 0.1}, {6, 1}, {7, 3}};
  for (const auto& [site, part] : parts_declared) {
    late.insert(site);
    network.sites[site].declared_uplink = network.sites[site].uplink * part;
  }
  network.warmup = 20s;
  const Record record = play_with({50ms, 100ms});
  for (const auto& [site, part] : parts_declared)
    EXPECT_NEAR(uplink_seen(record, site, network.warmup), 1, 0.2) << part;
  EXPECT_LT(score(record)["p99_ms"], 2 * to_milliseconds(network.round_trip_max()));
}

}  // namespace
}  // namespace tallyrun::sim::flow
