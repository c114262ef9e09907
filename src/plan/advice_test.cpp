#include "plan/advice.h"

#include <gmock/gmock.h>

namespace tallyrun::plan {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Advice, HasNoNeedsAndNoUpgradesWhenEveryDemandFits) {
  const Advice advice = advise(std::vector<Site>(3, {{10}, {10}, {1}}));
  EXPECT_FALSE(advice.needs);
  EXPECT_FALSE(advice.all_uplinks_full);
  EXPECT_THAT(advice.upgrades, IsEmpty());
}

TEST(Advice, ValuesAnyonesUplinkWhenAllAreFull) {
  const Advice advice = advise(std::vector<Site>{{{10}, {99}, {9}}, {{6}, {99}, {9}}, {{8}, {99}, {9}}});
  EXPECT_TRUE(advice.all_uplinks_full);
  ASSERT_EQ(advice.upgrades.size(), 4U);
  EXPECT_THAT(advice.upgrades[0].links.sites, ElementsAre(0, 1, 2));
  EXPECT_THAT(advice.upgrades[1].links.sites, ElementsAre(0));
  EXPECT_EQ(advice.upgrades[1].gain, Rate{5});
  EXPECT_EQ(advice.needs->uplinks, Rate{54});
  EXPECT_THAT(advice.needs->short_uplinks, ElementsAre(1, 2));
}

TEST(Advice, NamesTheOneNarrowDownlink) {
  const Advice advice = advise(std::vector<Site>{{{99}, {99}, {9}}, {{99}, {4}, {1}}, {{99}, {99}, {9}}});
  EXPECT_THAT(advice.downlinks_full, ElementsAre(1));
  ASSERT_EQ(advice.upgrades.size(), 1U);
  EXPECT_EQ(advice.upgrades[0].links.direction, Direction::kDown);
  EXPECT_EQ(advice.upgrades[0].gain, Rate{4});
  EXPECT_EQ(advice.needs->downlink_max, Rate{18});
}

TEST(Advice, UpgradesEqualDownlinksOnlyTogether) {
  const Advice advice = advise(std::vector<Site>{{{99}, {99}, {20}}, {{99}, {4}, {0}}, {{99}, {4}, {0}}});
  ASSERT_EQ(advice.upgrades.size(), 1U);
  EXPECT_THAT(advice.upgrades[0].links.sites, ElementsAre(1, 2));
}

}  // namespace
}  // namespace tallyrun::plan
