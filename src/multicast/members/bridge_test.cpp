#include "multicast/members/bridge.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann talks with so many of 200, and her neighbour Bob says this of himself for so long.
bool is_needed(std::size_t talks_with, bool bob_is_stranded, Duration span) {
  TestContext context{200, kAnn};
  context.neighbours = {kBob};
  context.peer(kBob).report.stranded = bob_is_stranded;
  Bridge bridge;
  for (Instant now = kStart; now < kStart + span; now += context.timing.heartbeat) {
    for (std::size_t index = 1; index < context.peers.size(); ++index) {
      context.peers[index].reported = now;
      context.peers[index].hears_us = index <= talks_with;
    }
    bridge.update(context, now);
  }
  return bridge.needed();
}

TEST(Bridge, IsNeededAtBothEndsWhenNeighboursDisagreeForLong) {
  EXPECT_TRUE(is_needed(150, true, 1min));
  EXPECT_TRUE(is_needed(50, false, 1min));
  EXPECT_FALSE(is_needed(150, true, 2s));
}

TEST(Bridge, AHubThatTalksWithAllIsStrandedWithoutAPathToAnotherHub) {
  TestContext context{200, kAnn};
  context.report.terms.emplace();
  for (std::size_t index = 1; index < context.peers.size(); ++index) {
    context.peers[index].reported = kStart;
    context.peers[index].hears_us = true;
  }
  const auto is_stranded = [&](std::vector<MemberId> neighbours) {
    context.neighbours = std::move(neighbours);
    Bridge bridge;
    bridge.update(context, kStart);
    return bridge.stranded();
  };
  EXPECT_FALSE(is_stranded({kBob}));
  context.peer(kCarol).report.terms.emplace();
  EXPECT_TRUE(is_stranded({kBob}));
  EXPECT_FALSE(is_stranded({kBob, kCarol}));
}

TEST(Bridge, IsNotNeededOnEitherSideOfACleanCut) {
  EXPECT_FALSE(is_needed(150, false, 1min));
  EXPECT_FALSE(is_needed(50, true, 1min));
}

}  // namespace
}  // namespace tallyrun::multicast
