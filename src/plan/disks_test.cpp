#include "plan/disks.h"

#include <gmock/gmock.h>

namespace tallyrun::plan {
namespace {

using testing::ElementsAre;

const std::vector<Rate> kStreams{{1}, {10}, {100}, {1000}};
const std::vector<std::vector<std::size_t>> kRankings{{0, 1, 3, 2}, {1, 2, 3, 0}, {2, 1, 3, 0}, {3, 0, 1, 2}};

TEST(GrowthInAnAbsence, IsOfTheStreamsThatASiteKeepsAndTheMostThatOneAbsenceAdds) {
  EXPECT_THAT(growth_in_an_absence(kStreams, kRankings, 2),
              ElementsAre(Rate{1001}, Rate{1111}, Rate{110}, Rate{1101}));
}

TEST(GrowthInAnAbsence, IsOfAllStreamsWhereAllAreKeepers) {
  EXPECT_THAT(growth_in_an_absence(kStreams, kRankings, 4), testing::Each(Rate{1111}));
}

}  // namespace
}  // namespace tallyrun::plan
