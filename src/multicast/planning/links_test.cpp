#include "multicast/planning/links.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann's peers have these round trips, nearest first, and room on their downlinks.
class ProbedPeers : public testing::Test {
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
    links.poll(0s, kStart);
    std::vector<std::size_t> members;
    for (const auto& [id, train] : context.outbox.control) members.push_back(index_of(id));
    return members;
  }

  TestContext context{7, kAnn};
  Links links{context, context.outbox, context.conduct, kStart};
};

TEST_F(ProbedPeers, AreTheNearestThatLieBeyondOurOwnSite) {
  meet({200us, 300us, 10ms, 20ms, 30ms, 40ms});
  EXPECT_EQ(probed(), (std::vector<std::size_t>{3, 4, 5}));
}

TEST_F(ProbedPeers, AreOnOurOwnSiteIfEverybodyIs) {
  meet({200us, 300us});
  EXPECT_EQ(probed(), (std::vector<std::size_t>{1, 2}));
}

TEST_F(ProbedPeers, IncludeOneWhoseDownlinkHasRoom) {
  meet({10ms, 20ms, 30ms, 40ms, 50ms, 60ms});
  for (std::size_t full = 1; full <= 4; ++full) context.peers[full].report.downlink_used = TestNode::kLink;
  EXPECT_EQ(probed(), (std::vector<std::size_t>{1, 2, 5}));
}

TEST(UndeclaredLinks, AreLearnedFromThePeersButNotFromThoseThatMayBeLying) {
  constexpr Rate kGigabit = Rate::megabits(1000);
  for (const Rate lie : {Rate{}, Rate{1e12}}) {
    TestContext context{7, kAnn};
    Links links{context, context.outbox, context.conduct, kStart};
    for (std::size_t index = 1; index < 7; ++index) {
      EXPECT_EQ(links.is_first_guess(), index <= 3);
      context.meet(member_at(index), kStart);
      Peer& peer = context.peers[index];
      peer.uplink_recalled = peer.report.downlink_used = index <= 2 ? lie : kGigabit;
      links.learn_from_peers(kStart);
    }
    EXPECT_EQ(links.uplink().rate(), kGigabit);
    EXPECT_EQ(links.downlink().rate(), kGigabit * 3);
  }
}

}  // namespace
}  // namespace tallyrun::multicast
