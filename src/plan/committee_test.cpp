#include "plan/committee.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace tallyrun::plan {
namespace {

// Regions along a line, each 50 ms from the next.
class Committee : public testing::Test {
 protected:
  void add_region(std::size_t count, double megabits) {
    const std::size_t region = geography.round_trips.size();
    sites.insert(sites.end(), count, {.uplink = Rate::megabits(megabits)});
    geography.region_of.insert(geography.region_of.end(), count, region);
    geography.round_trips.assign(region + 1, {});
    for (int from = 0; from <= static_cast<int>(region); ++from) {
      for (int to = 0; to <= static_cast<int>(region); ++to)
        geography.round_trips[from].push_back(std::abs(from - to) * 100ms);
    }
  }
  Seats propose(std::size_t seats) const { return propose_committee(seats, sites, geography, {}); }
  Appraisal of(const Seats& seats) const { return appraise(seats, sites, geography, {}); }

  std::vector<Site> sites;
  Geography geography;
};

TEST_F(Committee, IsAppraisedByItsFaultsAndByTheWayOfAQuorumsVotes) {
  for (const double megabits : {300, 100}) add_region(3, megabits);
  const Appraisal appraisal = of({0, 3, 4, 5});
  EXPECT_EQ(appraisal.quorum, 3);
  EXPECT_EQ(appraisal.away_max, 1);
  EXPECT_EQ(appraisal.faulty_max, 1);
  EXPECT_FALSE(appraisal.survives_any_region());
  EXPECT_EQ(appraisal.commit_max, 100ms);
  EXPECT_EQ(appraisal.commit_mean, (3 * 100ms + 50'000us) / 4);
}

TEST_F(Committee, HasFewerSeatsWhereOnlyThatSurvivesARegionAndNoneInTwoRegions) {
  add_region(10, 100);
  add_region(10, 100);
  EXPECT_THAT(propose(13), testing::IsEmpty());
  add_region(10, 1);
  EXPECT_EQ(propose(13).size(), 12);
}

TEST_F(Committee, SeatsTheLargestUplinksOfEachRegion) {
  for (int count = 0; count < 4; ++count) add_region(3, 10);
  for (const std::size_t site : {2, 4, 6, 11}) sites[site].uplink = Rate::megabits(20);
  EXPECT_EQ(propose(4), (Seats{2, 4, 6, 11}));
}

TEST_F(Committee, PrefersTheMiddleToLargerUplinksAtTheEnds) {
  for (const double megabits : {11, 11, 10, 10, 10, 10, 11, 11}) add_region(1, megabits);
  EXPECT_LT(of(propose(4)).commit_mean, of({0, 1, 6, 7}).commit_mean);
}

TEST_F(Committee, SurvivesTheLossOfAnyRegionOnAnyMap) {
  Random random{1};
  for (int round = 0; round < 100; ++round) {
    sites = {}, geography = {};
    for (std::size_t left = 4 + random.below(8); left > 0; --left)
      add_region(1 + random.below(9), static_cast<double>(1 + random.below(1000)));
    const Seats seats = propose(4 + random.below(20));
    ASSERT_GE(seats.size(), 4);
    for (std::size_t lost = 0; lost < geography.round_trips.size(); ++lost) {
      const auto is_left = [&](std::size_t site) { return geography.region_of[site] != lost; };
      EXPECT_GE(3 * std::ranges::count_if(seats, is_left), 2 * std::ssize(seats));
    }
  }
}

}  // namespace
}  // namespace tallyrun::plan
