#include <gmock/gmock.h>

#include "tests/network.h"

namespace tallyrun::tests {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(Planning, SaysPlainlyThatRealLinksCannotCarryWhatSixtyMembersWant) {
  const Ran ran = tallyrun({"plan", "scenarios/five-continents.toml", "--scale", "50"});
  EXPECT_EQ(ran.exit_code, 0);
  EXPECT_THAT(ran.output, AllOf(HasSubstr("The links cannot carry that"), HasSubstr("optimum is 690.7 MB/s"),
                                HasSubstr("uplinks of 33.91 Gbit/s on average")));
}

TEST(Planning, AsksForTheRatesThatARosterLacksAndThenNamesTheNarrowLink) {
  const Network network{3};
  const std::string roster = network.member(0).config.roster;
  const Ran without = tallyrun({"plan", roster});
  EXPECT_NE(without.exit_code, 0);
  EXPECT_THAT(without.output, HasSubstr("add --uplink RATE"));

  const Ran with = tallyrun({"plan", roster, "--uplink", "1 Gbit/s", "--downlink", "1 Gbit/s", "--downlink",
                             "node1=80 Mbit/s", "--demand", "20 MB/s"});
  EXPECT_THAT(with.output, AllOf(HasSubstr("optimum is 30 MB/s"), HasSubstr("the downlink of node1, since")));
}

TEST(Planning, SizesTheDisksForTheRetentionAndAnAbsence) {
  const Network network{3};
  const auto plan = [&](const std::string& absence) {
    return tallyrun({"plan", network.member(0).config.roster, "--uplink", "1 Gbit/s", "--downlink",
                     "1 Gbit/s", "--demand", "10 MB/s", "--absence", absence});
  };
  EXPECT_THAT(plan("1 h").output, HasSubstr("108.0 GB  more at the median member"));
  EXPECT_THAT(plan("1").output, HasSubstr("--absence must be a time with its unit"));
}

TEST(Planning, AllowsForTheLagOfTrimmingAndForTheRecords) {
  const node::TemporaryDirectory folder;
  ASSERT_EQ(tallyrun({"init", folder.path(), "--nodes", "60", "--retention", "20 s"}).exit_code, 0);
  const Ran ran = tallyrun({"plan", folder.path() / "roster.toml", "--uplink", "100 Mbit/s", "--downlink",
                            "100 Mbit/s", "--demand", "6 kB/s"});
  EXPECT_THAT(ran.output, testing::ContainsRegex(" 2[0-9] MB  at every member")) << "such nodes hold 18";
}

}  // namespace
}  // namespace tallyrun::tests
