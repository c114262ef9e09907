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
    links.poll(kStart);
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

// Fifty hubs send 11 Mbit/s to a downlink of 100. The trouble begins after five seconds.
Rate downlink_among_a_thousand(int missed, Duration delay = 0s, Duration unread = 0s) {
  constexpr std::size_t kHubs = 50;
  TestContext context{1000, Settings{.self = kAnn, .downlink_hint = Rate::megabits(100)}};
  Links links{context, context.outbox, context.conduct, kStart};
  for (std::size_t hub = 1; hub <= kHubs; ++hub) context.meet(member_at(hub), kStart);
  links.take_figures(kStart);
  std::vector<measure::Path> far_ends(kHubs + 1);
  for (Instant sent = kStart + 100ms; sent < kStart + 10s; sent += 100ms) {
    const bool is_troubled = sent > kStart + 5s;
    const Instant now = sent + 10ms + (is_troubled ? delay : 0s);
    for (std::size_t hub = 1; hub <= kHubs; ++hub) {
      Peer& peer = context.peers[hub];
      links.on_datagrams(peer, {peer.id, now, now, is_troubled ? missed : 0, 2, 2800}, now + unread);
      links.on_probe(peer, peer.id, far_ends[hub].probe(false, sent), now, now + unread);
    }
    links.take_figures(now);
  }
  return links.downlink().rate();
}

TEST(AMemberThatHearsOnlyHubs, SeesThatItsDownlinkDropsHalfOfWhatTheySend) {
  EXPECT_LT(downlink_among_a_thousand(/*missed=*/2), Rate::megabits(20));
}

TEST(AMemberThatHearsOnlyHubs, TakesADelayThatStandsForAQueue) {
  EXPECT_LT(downlink_among_a_thousand(0, /*delay=*/200ms), Rate::megabits(20));
}

TEST(AMemberThatHearsOnlyHubs, DoesNotBlameItsDownlinkForWhatItsOwnSocketDrops) {
  EXPECT_GT(downlink_among_a_thousand(/*missed=*/2, 0s, /*unread=*/500ms), Rate::megabits(90));
}

// Ten members send 36 Mbit/s to a downlink that is declared as 100. After a second it has this capacity, and
// the machine runs only in slices of chance length, before which its kernel stamps nothing. Returns the least
// estimate.
Rate downlink_of_a_late_machine(std::size_t members, Duration stop, Duration slice, Rate capacity) {
  constexpr std::size_t kSenders = 10, kBytes = 4500;
  TestContext context{members, Settings{.self = kAnn, .downlink_hint = Rate::megabits(100)}};
  Links links{context, context.outbox, context.conduct, kStart};
  for (std::size_t sender = 1; sender <= kSenders; ++sender) context.meet(member_at(sender), kStart);
  std::vector<measure::Path> far_ends(kSenders + 1);
  Rate least = kUnlimited;
  Instant passed = kStart, stamped = kStart, stops_at = kStart + 1s;
  for (int turn = 0; turn < 10'000; ++turn) {
    const Instant sent = kStart + turn * 1ms;
    const bool is_troubled = sent > kStart + 1s;
    passed = std::max(passed, sent) + (is_troubled ? capacity : Rate::megabits(100)).time_for(kBytes);
    stamped = std::max(passed, stamped + 100us);
    while (is_troubled && stamped >= stops_at) {
      stamped = std::max(stamped, stops_at + stop);
      stops_at += stop + context.random.up_to(2 * slice);
    }
    Peer& peer = context.peers[1 + turn % kSenders];
    links.on_datagrams(peer, {peer.id, stamped, stamped, 0, 3, kBytes}, stamped);
    links.on_probe(peer, peer.id, far_ends[index_of(peer.id)].probe(false, sent), stamped, stamped);
    least = std::min(least, links.downlink().rate());
  }
  return least;
}

TEST(AMachineThatWaitsForACore, TakesThatForNoQueueInANetworkOfAnySize) {
  for (const std::size_t members : {11, 200}) {
    for (const auto& [stop, slice] : {std::pair{60ms, 40ms}, {45ms, 15ms}, {30ms, 15ms}})
      EXPECT_GT(downlink_of_a_late_machine(members, stop, slice, Rate::megabits(100)), Rate::megabits(90))
          << stop.count();
  }
}

TEST(AMachineThatWaitsForACore, StillFindsThatItsDownlinkIsNarrow) {
  const Rate found = downlink_of_a_late_machine(11, 60ms, 40ms, Rate::megabits(30));
  EXPECT_LT(found, Rate::megabits(30));
  EXPECT_GT(found, Rate::megabits(15));
}

}  // namespace
}  // namespace tallyrun::multicast
