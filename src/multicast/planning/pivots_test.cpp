#include "multicast/planning/pivots.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tallyrun::multicast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Members on a line, at these milliseconds. All vote, and the first relays.
Geography line_of(const std::vector<int>& places, std::size_t quorum) {
  Geography geography{.quorum = quorum};
  for (const int reader : places) {
    std::vector<Duration>& row = geography.to_reader.emplace_back();
    for (const int place : places) row.emplace_back(std::abs(place - reader) * 1ms);
  }
  geography.from_relay = geography.to_reader.front();
  geography.voters.resize(places.size());
  std::iota(geography.voters.begin(), geography.voters.end(), 0);
  return geography;
}

// Ten at home and six overseas. Eleven must vote, so one vote has to come back from there.
Geography two_shores() {
  std::vector places(10, 0);
  places.resize(16, 100);
  return line_of(places, 11);
}

TEST(Pivots, AreNoMoreThanTheFarVotesThatAQuorumNeeds) {
  const Pivots found = find_pivots(two_shores(), 60ms);
  EXPECT_THAT(found.voters, ElementsAre(10));
  EXPECT_EQ(found.to_commit, 200ms - 55ms);
}

TEST(Pivots, AreThePreferredAmongThoseThatAreAboutAsFar) {
  Geography geography = two_shores();
  std::ranges::reverse(geography.voters);
  geography.from_relay[15] += 2ms;
  EXPECT_THAT(find_pivots(geography, 60ms).voters, ElementsAre(15));
}

TEST(Pivots, AreNobodyWithoutAQueue) {
  const Pivots found = find_pivots(two_shores(), 0s);
  EXPECT_THAT(found.voters, IsEmpty());
  EXPECT_EQ(found.to_commit, 200ms);
}

TEST(Pivots, AreNobodyIfTheCommitWaitsForTheChunkItselfOrForMostVoters) {
  Geography geography = two_shores();
  geography.quorum = 10;
  EXPECT_THAT(find_pivots(geography, 60ms).voters, IsEmpty());
  geography.quorum = 16;
  EXPECT_THAT(find_pivots(geography, 60ms).voters, IsEmpty());
}

TEST(Pivots, AreOnlyVoters) {
  Geography geography = two_shores();
  std::erase(geography.voters, 10);
  EXPECT_THAT(find_pivots(geography, 60ms).voters, ElementsAre(11));
}

}  // namespace
}  // namespace tallyrun::multicast
