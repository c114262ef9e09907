#include "multicast/planning/lineup.h"

#include "base/known_issue.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kBlockBytes = 1'000'000;
constexpr Range kFirst{0, kBlockBytes}, kSecond{kBlockBytes, 2 * kBlockBytes};
constexpr Rate kLink{1'000'000};

// The memory has room for two blocks, and every member wants all that it can get.
class LiningUp : public testing::Test {
 protected:
  LiningUp() { plan(); }

  void stand(MemberId member, std::uint32_t ticket, std::size_t bytes = kBlockBytes) {
    context.peer(member).report.place = Place{ticket, bytes};
  }
  bool follow(Range tail, Range next) { return lineup.follow(tail, next, now); }
  Turn plan() {
    for (const MemberId peer : {kBob, kCarol, kDave}) context.peer(peer).reported = now;
    sites.assign(members.size(), {kLink, kLink, kLink});
    lineup.apply(members, sites, floor, now);
    return lineup.turn();
  }
  Duration time_until_turn(Range tail, Range next) {
    const Instant began = now;
    for (follow(tail, next); !plan().for_next_block && now < began + 1h; follow(tail, next)) now += 100ms;
    return now - began;
  }

  TestContext context{4, {.self = kAnn, .memory_bytes = 4 * kBlockBytes, .block_bytes_max = kBlockBytes}};
  const std::vector<MemberId> members{kAnn, kBob, kCarol, kDave};
  std::vector<plan::Site> sites;
  Lineup lineup{context};
  Instant now = kStart;
  Rate floor = kLink * 4 / 3 / 10;  // a tenth of what the links carry
  const Duration at_fair_rate = (kLink / 3).time_for(kBlockBytes);
};

TEST_F(LiningUp, LetsABlockGoOnceThoseAheadOfItLeaveRoom) {
  stand(kBob, 1);
  stand(kCarol, 2);
  EXPECT_TRUE(follow({}, kFirst));
  stand(kDave, lineup.own_place().value().ticket + 1);
  EXPECT_FALSE(plan().for_next_block);

  context.peer(kBob).report.place.reset();
  EXPECT_TRUE(plan().for_next_block);
  EXPECT_TRUE(lineup.anyone_waits());
}

TEST_F(LiningUp, HoldsNoSmallBlockUp) {
  stand(kBob, 1);
  stand(kCarol, 2);
  follow({}, {0, kBlockBytes / 10});
  EXPECT_EQ(plan(), Turn{});
  EXPECT_FALSE(lineup.own_place());
}

TEST_F(LiningUp, LendsTheSharesOfThoseWhoWaitToThoseWhoSend) {
  follow({}, kFirst);
  stand(kBob, 2);
  stand(kCarol, 3);
  plan();
  EXPECT_EQ(sites[0].weight, 1.5);
  EXPECT_EQ(sites[2].demand, Rate{});
  EXPECT_EQ(sites[3].weight, 1);
}

TEST_F(LiningUp, CountsNoMoreThanOneBlockForAMember) {
  stand(kBob, 0, UINT32_MAX);
  follow({}, kFirst);
  EXPECT_TRUE(plan().for_next_block);
}

TEST_F(LiningUp, WaitsForLiarsOnlyTwiceAsLongAsTheBlockWouldTake) {
  stand(kBob, 0);
  stand(kCarol, 0);
  stand(kDave, UINT32_MAX);
  EXPECT_NEAR(ratio(time_until_turn({}, kFirst), at_fair_rate), 2, 0.1);
}

TEST_F(LiningUp, WaitsForNarrowUplinksAsLongAsTheyNeedButNotBelowTheFloor) {
  stand(kBob, 0);
  stand(kCarol, 0);
  context.peer(kBob).report.uplink = Rate::of(kBlockBytes, 3 * at_fair_rate);
  EXPECT_NEAR(ratio(time_until_turn({}, kFirst), at_fair_rate), 6, 0.1);
  context.peer(kBob).report.uplink = Rate::of(kBlockBytes, 20 * at_fair_rate);
  time_until_turn({}, kSecond);
  EXPECT_NEAR(ratio(now - kStart, at_fair_rate), 2 * 10, 0.5);
}

// Another liar holds the network to the floor, and so no time is left to wait in vain.
TEST_F(LiningUp, WaitsForLiarsOnlyWhileItsBlocksKeepTheirPartOfTheFloor) {
  constexpr Offset kBlocks = 50;
  floor = floor * 10;
  stand(kBob, 0);
  stand(kCarol, 0);
  for (Offset block = 0; block < kBlocks; ++block) {
    time_until_turn({}, {block * kBlockBytes, (block + 1) * kBlockBytes});
    now += at_fair_rate;
    plan();
  }
  EXPECT_NEAR(ratio(now - kStart, at_fair_rate) / kBlocks, 1, 0.1);
}

TEST_F(LiningUp, BeginsWithNoLeadThatLiarsCouldUseUp) {
  floor = floor * 10;
  stand(kBob, 0);
  stand(kCarol, 0);
  EXPECT_LT(ratio(time_until_turn({}, kFirst), at_fair_rate), 1.1);
}

using KnownIssueOfLiningUp = LiningUp;

TEST_F(KnownIssueOfLiningUp, TheFirstBlocksKeepTheirPartOfTheFloorToo) {
  floor = floor * 10;
  stand(kBob, 0);
  stand(kCarol, 0);
  EXPECTED_TO_FAIL(EXPECT_LT(ratio(time_until_turn({}, kFirst), at_fair_rate), 0.1));
}

TEST_F(LiningUp, KeepsItsTurnAtTheFloorIfItMakesUpForEachWait) {
  floor = floor * 10;
  for (Offset block = 0; block < 50; ++block) {
    stand(kBob, 0);
    stand(kCarol, 0);
    follow({}, {block * kBlockBytes, (block + 1) * kBlockBytes});
    plan();
    now += at_fair_rate / 2;
    ASSERT_FALSE(plan().for_next_block);
    context.peer(kBob).report.place.reset();
    ASSERT_TRUE(plan().for_next_block);
    now += at_fair_rate / 2;
    plan();
  }
}

TEST_F(LiningUp, PutsATailThatNobodyHoldsFirstButNotForEver) {
  stand(kBob, 1);
  stand(kCarol, 2);
  follow(kFirst, kSecond);
  EXPECT_EQ(plan(), (Turn{.for_tail = true, .for_next_block = false}));

  for (const MemberId peer : {kBob, kCarol}) context.peer(peer).report.place.reset();
  EXPECT_NEAR(ratio(time_until_turn(kFirst, kSecond), at_fair_rate), 2, 0.1);
}

}  // namespace
}  // namespace tallyrun::multicast
