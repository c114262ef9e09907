#include "multicast/planning/atlas.h"

#include <gmock/gmock.h>

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Ann is one of ten at home, and six more are 200 ms away. Eleven must vote.
class AnnsAtlas : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 16, kAtHome = 10;
  static constexpr MemberId kFirstOverseas = member_at(kAtHome);

  AnnsAtlas() {
    context.group.quorum = kAtHome + 1;
    atlas.on_group();
    for (std::size_t index = 1; index < kMembers; ++index) hear(index);
  }

  static Duration round_trip(std::size_t one, std::size_t other) {
    return (one < kAtHome) == (other < kAtHome) ? 8ms : 200ms;
  }
  void hear(std::size_t author, Duration to_commit = 0s) {
    Heartbeat heartbeat{.distances = Distances{to_commit}};
    for (std::size_t index = 0; index < kMembers; ++index)
      heartbeat.distances->round_trips.push_back(round_trip(author, index) / Distances::kUnit);
    atlas.on_heartbeat(member_at(author), heartbeat, false);
  }
  void plan(bool is_full = true, std::size_t live = kMembers) {
    now += 5s;
    context.neighbours.clear();
    for (std::size_t index = 1; index < live; ++index)
      context.meet(member_at(index), now, round_trip(0, index));
    atlas.on_plan(is_full, now);
  }
  Heartbeat told(MemberId addressee) {
    Heartbeat heartbeat{.serial = ++serial};
    atlas.tell(addressee, heartbeat);
    return heartbeat;
  }

  TestContext context{kMembers, kAnn};
  Atlas atlas{context};
  Instant now = kStart;
  std::uint64_t serial = 0;
};

TEST_F(AnnsAtlas, NamesPivotsOnlyWhileTheNetworkIsFullAndTellsThem) {
  plan(/*is_full=*/false);
  EXPECT_THAT(atlas.pivots(), IsEmpty());
  plan();
  EXPECT_THAT(atlas.pivots(), ElementsAre(kFirstOverseas));
  EXPECT_TRUE(told(kFirstOverseas).serves_first);
  EXPECT_FALSE(told(kBob).serves_first);
  for (int count = 0; count < 5; ++count) plan(/*is_full=*/false);
  EXPECT_THAT(atlas.pivots(), IsEmpty());
}

TEST_F(AnnsAtlas, IsOfNoUseBesideAMemberThatHasRestartedAndTellsNoRoundTrips) {
  plan();
  atlas.on_heartbeat(kBob, {}, /*has_restarted=*/true);
  plan();
  EXPECT_THAT(atlas.pivots(), IsEmpty());
  EXPECT_THAT(atlas.times_to_commit(), IsEmpty());
  hear(index_of(kBob));
  plan();
  EXPECT_THAT(atlas.pivots(), ElementsAre(kFirstOverseas));
}

TEST_F(AnnsAtlas, PassesOverAVoterWhoseHostIsLate) {
  plan();
  context.peer(kFirstOverseas).report.lateness = 100ms;
  plan();
  EXPECT_THAT(atlas.pivots(), ElementsAre(member_at(kAtHome + 1)));
}

TEST_F(AnnsAtlas, CountsOnlyOnTheLive) {
  plan();
  plan(true, kAtHome);
  EXPECT_THAT(atlas.pivots(), IsEmpty());
}

TEST_F(AnnsAtlas, TakesARelaysTimeToCommitUpToARoundTripAndElseItsOwn) {
  hear(1, 150ms);
  hear(2, 1min);
  plan(/*is_full=*/false);
  const std::vector<Duration> times = atlas.times_to_commit();
  EXPECT_THAT(std::span(times).first(4), ElementsAre(200ms, 150ms, context.timing.round_trip_max, 200ms));
}

TEST_F(AnnsAtlas, TellsItsPageAtOnceAndThenSeldom) {
  plan();
  EXPECT_EQ(told(kBob).distances.value().round_trips.at(kAtHome), 200ms / Distances::kUnit);
  int repeated = 0;
  for (int count = 0; count < 64; ++count) plan(), repeated += told(kBob).distances ? 1 : 0;
  EXPECT_EQ(repeated, 2);
}

TEST_F(AnnsAtlas, KnowsWhetherALiveRelayServesHerFirst) {
  atlas.on_heartbeat(member_at(kMembers - 1), {.serves_first = true}, false);
  plan();
  EXPECT_TRUE(atlas.is_ahead());
  plan(true, kMembers - 1);
  EXPECT_FALSE(atlas.is_ahead());
}

}  // namespace
}  // namespace tallyrun::multicast
