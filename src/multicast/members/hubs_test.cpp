#include "multicast/members/hubs.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kUplink = Rate::megabits(100);

// When Ann elects herself, if within five minutes, among 200 of whom `hubs` are hubs already. She hears
// everybody, and has a path to `reached` of the hubs.
std::optional<Duration> becomes_hub(std::size_t hubs, Rate own_uplink, Rate load, std::size_t reached = 6,
                                    Rate uplink_of_the_rest = kUplink) {
  TestContext context{200, kAnn};
  context.timing.heartbeat = 5s;
  context.report.uplink = own_uplink;
  HubElection election{context, context.random};
  for (Instant now = kStart; now < kStart + 5min; now += 1s) {
    context.neighbours.clear();
    for (std::size_t index = 1; index < context.peers.size(); ++index) {
      Peer& peer = context.peers[index];
      if (index <= std::min(hubs, reached)) context.meet(peer.id, now);
      peer.reported = now;
      peer.report.uplink = index <= hubs ? kUplink : uplink_of_the_rest;
      peer.hears_us = true;
      if (index <= hubs) peer.report.terms.emplace();
    }
    if (election.is_hub(load, true, now)) return now - kStart;
  }
  return std::nullopt;
}

// How long Ann leaves it to others, in a network that has no hub yet.
Duration hesitation(Rate uplink) {
  TestContext context{200, kAnn};
  context.report.uplink = uplink;
  HubElection election{context, context.random};
  Instant now = kStart;
  while (now < kStart + 5min && !election.is_hub(Rate{}, true, now)) now += 100ms;
  return now - kStart;
}

TEST(Hubs, AreEverybodyInASmallNetwork) {
  TestContext context{60, kAnn};
  EXPECT_TRUE(HubElection(context, context.random).is_hub(Rate{}, true, kStart));
}

TEST(Hubs, AreElectedUntilThereAreEnough) {
  EXPECT_TRUE(becomes_hub(30, kUplink, Rate{}));
  EXPECT_FALSE(becomes_hub(70, kUplink, Rate{}));
}

TEST(Hubs, WaitAfterTheirStartUnlessTheOthersAreFewOrBusy) {
  EXPECT_GT(becomes_hub(30, kUplink, Rate{}).value(), 20s);
  EXPECT_LT(becomes_hub(8, kUplink, Rate{}).value(), 7s);
  EXPECT_LT(becomes_hub(30, kUplink, kUplink / 2).value(), 7s);
}

TEST(Hubs, AreSeveralHoweverLargeEachIs) {
  EXPECT_TRUE(becomes_hub(1, kUplink / 100, Rate{}));
  EXPECT_FALSE(becomes_hub(6, kUplink / 100, Rate{}));
}

TEST(Hubs, CountOnlyIfOneOfThemHearsUs) { EXPECT_TRUE(becomes_hub(70, kUplink, Rate{}, 0)); }

// That one may carry all heartbeats, and yet store nothing.
TEST(Hubs, AreTooFewForAMemberThatReachesOneThoughItHearsEverybody) {
  EXPECT_TRUE(becomes_hub(70, kUplink, Rate{}, 1));
}

TEST(Hubs, GetHelpWhenTheyAreBusyButNotFromSmallUplinks) {
  const Rate load = kUplink * 70 / 200;
  EXPECT_TRUE(becomes_hub(70, kUplink, load));
  EXPECT_FALSE(becomes_hub(70, kUplink / 10, load));
}

TEST(Hubs, GetHelpFromHalfTheMeanUplinkOnlyWhenTheyAreFull) {
  const Rate full = kUplink * 70 / 200;
  EXPECT_FALSE(becomes_hub(70, kUplink / 2, full * 0.7));
  EXPECT_TRUE(becomes_hub(70, kUplink / 2, full));
}

// Ann elects herself while she hears of no hub. Whether she still is one after hearing of 150.
bool stays_hub(Rate own_uplink, Rate load) {
  TestContext context{200, kAnn};
  context.report.uplink = own_uplink;
  HubElection election{context, context.random};
  Instant now = kStart;
  while (!election.is_hub(Rate{}, true, now)) now += 1s;
  for (std::size_t index = 1; index <= 150; ++index) {
    Peer& peer = context.peers[index];
    peer.reported = now;
    peer.report.uplink = kUplink;
    peer.report.terms.emplace();
  }
  return election.is_hub(load, true, now + 1ms);
}

TEST(Hubs, StepDownOnlyForLargerOnesThatHaveRoom) {
  EXPECT_FALSE(stays_hub(kUplink / 10, Rate{}));
  EXPECT_TRUE(stays_hub(kUplink / 10, kUplink / 2));
  EXPECT_TRUE(stays_hub(kUplink, Rate{}));
}

// At a fiftieth, one datagram for everybody takes her over a second.
TEST(Hubs, NeverIncludeOneThatNoOriginWouldChooseHoweverFullTheOthersAre) {
  EXPECT_TRUE(becomes_hub(20, kUplink / 20, kUplink, 6, kUplink / 20));
  EXPECT_FALSE(becomes_hub(20, kUplink / 50, kUplink, 6, kUplink / 50));
  EXPECT_FALSE(stays_hub(kUplink / 50, kUplink));
}

TEST(Hubs, ComeFromTheLargeUplinksFirst) {
  EXPECT_GT(hesitation(kUplink), 0s);
  EXPECT_LT(hesitation(kUplink), hesitation(kUplink / 50));
  EXPECT_LT(hesitation(kUplink / 50), 1min);
}

// Who is a hub after five minutes, among 200 of whom twenty say that they are hubs with vast uplinks.
std::set<std::size_t> hubs_beside_boasters(std::uint64_t lot) {
  constexpr std::size_t kBoasters = 20;
  std::set<std::size_t> hubs;
  for (std::size_t self = kBoasters; self < 200; ++self) {
    TestContext context{200, member_at(self)};
    context.group.lot = lot;
    HubElection election{context, context.random};
    bool is_hub = false;
    for (Instant now = kStart; now < kStart + 5min; now += 10s) {
      context.neighbours.clear();
      for (Peer& peer : context.peers) {
        if (index_of(peer.id) < kBoasters) context.meet(peer.id, now);
        if (peer.id != context.self()) peer.reported = now;
        peer.report.uplink = peer.report.is_hub() ? Rate{1e12} : kUplink;
        peer.hears_us = true;
      }
      is_hub = election.is_hub(kUplink / 10, true, now);
    }
    if (is_hub) hubs.insert(self);
  }
  return hubs;
}

TEST(Hubs, IncludeSomeThatAreDrawnByLotWhateverOthersBoast) {
  const std::set<std::size_t> drawn = hubs_beside_boasters(1);
  EXPECT_GE(drawn.size(), 6);
  EXPECT_LE(drawn.size(), 12);
  EXPECT_NE(drawn, hubs_beside_boasters(2));
}

}  // namespace
}  // namespace tallyrun::multicast
