#include <gmock/gmock.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/read.h"
#include "ledger/roster.h"
#include "scenario/load.h"
#include "scenario/loss.h"
#include "scenario/parse.h"
#include "scenario/voters.h"

namespace tallyrun::scenario {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kThreeSites = R"(name = "three"
warmup_s = 10
measure_s = 100
[network]
regions = ["eu", "na", "empty"]
rtt_ms = [[20, 90, 500], [90, 5, 500], [500, 500, 1]]
[load]
batch_bytes = [100, 10000]
[[sites]]
count = 2
region = "eu"
uplink_mbit = 80
downlink_mbit = 160
offered_mb_s = 1
[[sites]]
region = "na"
uplink_mbit = 8
downlink_mbit = 16
offered_mb_s = 0
declared_uplink_mbit = 0
batch_bytes = [7, 7]
)";

Scenario with(std::string_view more) { return parse(std::string{kThreeSites}.append(more)).value(); }

std::string complaint(std::string_view from, std::string_view to) {
  std::string text{kThreeSites};
  text.replace(text.find(from), from.size(), to);
  return std::string{parse(text, "file").status().message()};
}

std::string event_complaint(std::string_view keys) {
  return complaint("[7, 7]", std::string{"[7, 7]\n[[events]]\nat_s = 1\n"}.append(keys));
}

TEST(Scenario, LeavesVotingToAPlannedCommitteeOnlyIfItAsksForOne) {
  const std::string text = read_file("scenarios/five-continents.toml").value();
  EXPECT_EQ(voters_of(parse(text).value()).size(), 60);
  EXPECT_EQ(voters_of(parse("committee = 13\n" + text).value()).size(), 13);
  EXPECT_THAT(complaint("warmup_s", "committee = 4\nwarmup_s"), HasSubstr("cannot survive the loss"));
}

TEST(Scenario, GivesALargeNetworkTheVotersThatARosterHasByDefault) {
  const Scenario scenario = read("scenarios/two-hundred-full.toml").value();
  ledger::Roster roster;
  while (roster.members.size() < scenario.sites.size())
    roster.members.push_back({.id = member_at(roster.members.size())});
  roster.fit_voters();

  std::vector<MemberId> voters;
  std::ranges::transform(voters_of(scenario), std::back_inserter(voters), member_at);
  EXPECT_EQ(voters, roster.voters());
}

std::vector<Offer> offers_of(const Scenario& scenario, std::size_t site) {
  std::vector<Offer> offers;
  Load load{scenario, site};
  while (const std::optional<Offer> offer = load.next()) offers.push_back(*offer);
  return offers;
}

double megabytes_between(const std::vector<Offer>& offers, Duration begin, Duration end) {
  std::size_t bytes = 0;
  for (const Offer& offer : offers) bytes += begin <= offer.due && offer.due < end ? offer.bytes() : 0;
  return static_cast<double>(bytes) / 1e6;
}

TEST(Parse, ExpandsGroupsAndFillsInDefaults) {
  const Scenario scenario = with("");
  ASSERT_EQ(scenario.sites.size(), 3U);
  EXPECT_EQ(scenario.sites[1].declared_uplink, Rate::megabytes(10));
  EXPECT_EQ(scenario.sites[2].declared_uplink, Rate{});
  EXPECT_EQ(scenario.sites[1].batch_bytes.most, 10000U);
  EXPECT_EQ(scenario.sites[2].batch_bytes.most, 7U);
  EXPECT_EQ(scenario.network.buffer, 50ms);
  EXPECT_EQ(scenario.deadline, 2s);
}

TEST(Parse, NamesTheLineAndKeyOfAMistake) {
  EXPECT_THAT(complaint("count", "cuont"), HasSubstr("file:10: `cuont` is not a key here"));
  EXPECT_THAT(complaint("count = 2", "count = 1.5"), HasSubstr("file:10: `count` must be a whole number"));
  EXPECT_THAT(complaint("= 80", "= nan"), HasSubstr("file:12: `uplink_mbit` must be a number"));
  EXPECT_THAT(complaint("offered_mb_s = 1", ""), HasSubstr("`offered_mb_s` is missing"));
  EXPECT_THAT(complaint("region = \"na\"", "region = \"mars\""), HasSubstr("file:16: `region`"));
  EXPECT_THAT(complaint(", [500, 500, 1]", ""), HasSubstr("file:6: `rtt_ms`"));
  EXPECT_THAT(complaint("[100, 10000]", "[100, 10]"), HasSubstr("file:8: `batch_bytes`"));
  EXPECT_THAT(complaint("[load]", "coalesced_max = 0\n[load]"), HasSubstr("file:7: `coalesced_max`"));
  EXPECT_THAT(complaint("[load]", "[load"), HasSubstr("file:7:"));
  EXPECT_THAT(event_complaint("do = 'melt'\nsites = [0]"), HasSubstr("`do` must be one of"));
  EXPECT_THAT(event_complaint("do = 'kill'\nsites = [3]"), HasSubstr("`sites`"));
  EXPECT_THAT(event_complaint("do = 'kill'\nsites = [0]\nage_s = 1"), HasSubstr("`age_s` is not a key here"));
}

TEST(Scenario, BringsAFirstNodeBackOnlyAfterItsFailover) {
  const std::string failover = "do = 'failover'\nsites = [0]\nfor_s = 2\n";
  EXPECT_EQ(with("[[events]]\nat_s = 5\n" + failover + "return_s = 3").events.at(0).return_at, 18s);
  EXPECT_THAT(event_complaint(failover + "return_s = 1"), HasSubstr("must be more than for_s"));
  EXPECT_THAT(event_complaint(failover + "[[events]]\nat_s = 9\n" + failover), HasSubstr("only once"));
}

TEST(Scenario, CountsOnlyRoundTripsBetweenItsSites) {
  EXPECT_EQ(with("").round_trip_min(), 20ms);
  EXPECT_EQ(with("").round_trip_max(), 90ms);
}

TEST(Scenario, FallsBackToTheEarlierChangeWhenALaterOneIsUndone) {
  const Scenario scenario = with(
      "[[events]]\nat_s = 5\nfor_s = 1\ndo = 'set_link'\nsites = [0]\nuplink_mbit = 16\n"
      "[[events]]\nat_s = 1\ndo = 'set_link'\nsites = [0]\nuplink_mbit = 40\n");
  EXPECT_THAT(scenario.turning_points(), ElementsAre(11s, 15s, 16s, 110s));
  EXPECT_EQ(scenario.site_at(0, 15s).uplink, Rate::megabits(16));
  EXPECT_EQ(scenario.site_at(0, 16s).uplink, Rate::megabits(40));
  EXPECT_EQ(scenario.site_at(0, 110s).uplink, Rate::megabits(80));
}

TEST(Scenario, LosesOnlyWhatTheSitesSendInAOneWayCut) {
  const Scenario scenario = with("[[events]]\nat_s = 0\ndo = 'cut'\nsites = [0, 1]\none_way = true\n");
  EXPECT_TRUE(scenario.paths_from(0, 10s)[2].cut);
  EXPECT_FALSE(scenario.paths_from(2, 10s)[0].cut);
  EXPECT_FALSE(scenario.paths_from(0, 10s)[1].cut);
  EXPECT_FALSE(scenario.paths_from(0, 9s)[2].cut);
}

TEST(Scenario, ChangesPathsBothWaysAndCountsTheLongestRoundTripThatAPairEverHas) {
  const Scenario scenario = with(
      "[[events]]\nat_s = 0\nfor_s = 5\ndo = 'set_path'\nsites = [0]\nfrom = [2]\nextra_rtt_ms = "
      "30\nloss_percent = 5\n"
      "[[events]]\nat_s = 2\ndo = 'set_path'\nsites = [2]\nrate_mbit = 3\n"
      "[[events]]\nat_s = 9\ndo = 'set_path'\nsites = [0]\nfrom = [1]\nextra_rtt_ms = 95\n");
  for (const Path& path : {scenario.paths_from(0, 13s)[2], scenario.paths_from(2, 13s)[0]}) {
    EXPECT_EQ(path.delay, 60ms);
    EXPECT_EQ(path.loss, 0.05);
    EXPECT_EQ(path.rate, Rate::megabits(3));
  }
  EXPECT_EQ(scenario.paths_from(1, 13s)[2].delay, 45ms);
  EXPECT_EQ(scenario.paths_from(0, 13s)[1].rate, kUnlimited);
  EXPECT_EQ(scenario.paths_from(0, 15s)[2].loss, 0);
  EXPECT_EQ(scenario.round_trip_max(), 120ms);
  EXPECT_FALSE(scenario.events[0].is_fault());
  EXPECT_EQ(scale(scenario, 2).events[1].path_rate, Rate::megabits(6));
}

TEST(Scenario, ReplacesTheJitterOfOnlyTheChangedPaths) {
  Scenario scenario = with("[[events]]\nat_s = 0\nfor_s = 5\ndo = 'set_path'\nsites = [2]\njitter_ms = 0\n");
  scenario.network.jitter = 8ms;
  EXPECT_EQ(scenario.paths_from(0, 10s)[2].jitter, 0ms);
  EXPECT_EQ(scenario.paths_from(2, 10s)[0].jitter, 0ms);
  EXPECT_EQ(scenario.paths_from(0, 10s)[1].jitter, 8ms);
  EXPECT_EQ(scenario.paths_from(0, 15s)[2].jitter, 8ms);
}

TEST(Scenario, LimitsOnlyThePathsToAndFromASiteWithASmallerMtu) {
  const Scenario scenario = with("mtu = 1400\n");
  EXPECT_EQ(scenario.paths_from(0, 0s)[2].mtu, 1400);
  EXPECT_EQ(scenario.paths_from(2, 0s)[0].mtu, 1400);
  EXPECT_EQ(scenario.paths_from(0, 0s)[1].mtu, 1500);
}

TEST(Scenario, SlowsADiskOnlyWhileItsFaultLasts) {
  const Scenario scenario =
      with("[[events]]\nat_s = 0\nfor_s = 5\ndo = 'slow_disk'\nsites = [1]\nsync_ms = 400\n");
  EXPECT_TRUE(scenario.events[0].is_fault());
  EXPECT_EQ(scenario.sync_delay_at(1, 10s), 400ms);
  EXPECT_EQ(scenario.sync_delay_at(0, 10s), 0s);
  EXPECT_EQ(scenario.sync_delay_at(1, 15s), 0s);
}

TEST(LossChain, KeepsTheMeanLossAndMakesRunsOfTheStatedLength) {
  constexpr int kPackets = 2'000'000;
  // Independent losses of 10% come in runs of 1 / 0.9.
  for (const auto& [burst, run_length] : {std::pair{1.0, 1.111}, {3.3, 3.3}, {20.0, 20.0}}) {
    LossChain chain;
    Random random{1};
    double lost = 0, runs = 0;
    bool before = false;
    for (int packet = 0; packet < kPackets; ++packet) {
      const bool loses = chain.loses_next(0.1, burst, random);
      lost += loses;
      runs += !std::exchange(before, loses) && loses;
    }
    EXPECT_NEAR(lost / kPackets, 0.1, 0.004);
    EXPECT_NEAR(lost / runs, run_length, run_length * 0.03);
  }
}

TEST(Scenario, HasTheFairRatesOfTheReferenceScriptForEveryShippedFile) {
  for (const auto& file : std::filesystem::directory_iterator{"scenarios"}) {
    if (file.path().extension() != ".toml") continue;
    SCOPED_TRACE(file.path());
    const std::string command = "python3 tools/optimum.py " + file.path().string();
    const std::unique_ptr<FILE, int (*)(FILE*)> output{popen(command.c_str(), "r"), pclose};
    const std::vector<double> expected = nlohmann::json::parse(output.get())["fair_mb_s"];

    std::vector<double> actual;
    for (const Rate rate : plan::fair_rates(read(file).value().plan_at(0s)))
      actual.push_back(rate / Rate::megabytes(1));
    EXPECT_THAT(actual, testing::Pointwise(testing::DoubleNear(0.51e-4), expected));
  }
}

TEST(Load, OffersTheStatedRateInLogUniformSizes) {
  const std::vector<Offer> offers = offers_of(with(""), 0);
  EXPECT_NEAR(megabytes_between(offers, 0s, 110s), 110, 2);
  EXPECT_TRUE(std::ranges::is_sorted(offers, {}, &Offer::due));
  const auto small =
      std::ranges::count_if(offers, [](const Offer& offer) { return offer.payload_bytes < 1000; });
  EXPECT_NEAR(static_cast<double>(small) / static_cast<double>(offers.size()), 0.5, 0.01);
  EXPECT_NE(offers_of(with(""), 1).front().due, offers.front().due);
}

TEST(Load, FollowsAChangeOfLoadAndItsUndoing) {
  const Scenario scenario =
      with("[[events]]\nat_s = 5\nfor_s = 10\ndo = 'set_load'\nsites = [2]\noffered_mb_s = 0.1\n");
  const std::vector<Offer> offers = offers_of(scenario, 2);
  EXPECT_NEAR(megabytes_between(offers, 15s, 25s), 1, 0.03);
  EXPECT_EQ(megabytes_between(offers, 0s, 110s), megabytes_between(offers, 15s, 25s));
}

TEST(Load, KeepsItsMeanInBurstsAndIsSilentBetweenThem) {
  Scenario scenario = with("");
  scenario.burst_on = 1s;
  scenario.burst_off = 4s;
  const std::vector<Offer> offers = offers_of(scenario, 0);
  EXPECT_NEAR(megabytes_between(offers, 0s, 110s), 110, 2);
  int silences = 0;
  for (std::size_t next = 1; next < offers.size(); ++next)
    silences += offers[next].due - offers[next - 1].due >= 4s;
  EXPECT_NEAR(silences, 21.5, 0.5);
}

}  // namespace
}  // namespace tallyrun::scenario
