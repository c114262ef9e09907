#include "multicast/planning/links.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann's peers have these round trips, nearest first, and room on their downlinks.
class ProbePeers : public testing::Test {
 protected:
  void meet(std::initializer_list<Duration> round_trips) {
    for (const Duration round_trip : round_trips) {
      const MemberId id = member_at(context.neighbours.size() + 1);
      context.meet(id, kStart, round_trip);
      context.peer(id).report.downlink = TestNode::kLink;
    }
  }
  std::vector<std::size_t> probed() {
    links.take_figures(kStart);
    links.poll(kStart);
    std::vector<std::size_t> members;
    for (const auto& [id, train] : context.outbox.control) members.push_back(index_of(id));
    return members;
  }

  TestContext context{7, kAnn};
  Links links{context, context.outbox, context.conduct, kStart};
};

TEST_F(ProbePeers, AreTheNearestThatLieBeyondOurOwnSite) {
  meet({200us, 300us, 10ms, 20ms, 30ms, 40ms});
  EXPECT_EQ(probed(), (std::vector<std::size_t>{3, 4, 5}));
}

TEST_F(ProbePeers, AreOnOurOwnSiteIfEverybodyIs) {
  meet({200us, 300us});
  EXPECT_EQ(probed(), (std::vector<std::size_t>{1, 2}));
}

TEST_F(ProbePeers, IncludeOneWhoseDownlinkHasRoom) {
  meet({10ms, 20ms, 30ms, 40ms, 50ms, 60ms});
  for (std::size_t full = 1; full <= 4; ++full) context.peers[full].report.downlink_used = TestNode::kLink;
  EXPECT_EQ(probed(), (std::vector<std::size_t>{1, 2, 5}));
}

TEST(UndeclaredLinks, AreLearnedFromThePeersJustAfterAStart) {
  TestContext context{7, kAnn};
  context.settings.uplink_hint = context.settings.downlink_hint = Rate{};
  Links links{context, context.outbox, context.conduct, kStart};
  constexpr Rate kGigabit = Rate::megabits(1000);
  links.on_heartbeat({.report = {.downlink_used = kGigabit}, .uplink_recalled = kGigabit}, kStart);
  links.on_heartbeat({.uplink_recalled = kGigabit * 10}, kStart + 1min);
  EXPECT_EQ(links.uplink().rate(), kGigabit);
  EXPECT_GT(links.downlink().rate(), kGigabit);
}

}  // namespace
}  // namespace tallyrun::multicast
