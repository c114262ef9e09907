#include "multicast/origin/relay_audit.h"

#include <set>

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

class Audit : public testing::Test {
 protected:
  Audit() {
    for (std::size_t peer = 1; peer < 6; ++peer) context.meet(member_at(peer), now);
  }

  // Bob, Carol and Dave relay in turn. So many receivers then ask for what the `failing` ones had.
  void play(const std::set<MemberId>& failing, std::size_t complainers) {
    for (const Offset end = turn + 60; turn < end; ++turn) {
      const MemberId relay = member_at(1 + turn % 3);
      const Range range{turn * 100, turn * 100 + 100};
      audit.on_assigned(relay, range, now);
      for (std::size_t i = 0; i < complainers && failing.contains(relay); ++i)
        audit.on_request(member_at(4 + i), range);
      if (covers_up && !failing.contains(relay)) audit.on_request(kCarol, range);
      for (Peer& peer : context.peers) peer.held_end = range.end, peer.reported = now;
      audit.poll(now += 100ms);
    }
  }
  std::set<MemberId> shunned() const {
    std::set<MemberId> relays;
    for (const Peer& peer : context.peers) {
      if (peer.misconduct.unused_until > now) relays.insert(peer.id);
    }
    return relays;
  }

  Instant now = kStart;
  Offset turn = 0;
  bool covers_up = false;  // Carol asks for all that the others had
  TestContext context{6, kAnn};
  RelayAudit audit{context, context.conduct};
};

TEST_F(Audit, ShunsTheRelayWhoseChunksSeveralReceiversAskFor) {
  play({kCarol}, 2);
  EXPECT_EQ(shunned(), std::set{kCarol});
}

// A narrow path from the relay to some receivers looks just like withholding.
TEST_F(Audit, HoldsNothingAgainstARelayThatHasWorkedForAMinute) {
  play({kCarol}, 2);
  const Misconduct& carol = context.peer(kCarol).misconduct;
  EXPECT_TRUE(carol.is_strained(now) && carol.overstates_capacity(now));
  EXPECT_FALSE(carol.is_strained(now + 1min) || carol.overstates_capacity(now + 1min));
}

TEST_F(Audit, HoldsNothingAgainstARelayWhoseChunksWereAllLateForAMoment) {
  play({}, 0);
  for (const Offset end = turn + 30; turn < end; ++turn) {
    const Range range{turn * 100, turn * 100 + 100};
    audit.on_assigned(kCarol, range, now += 10ms);
    for (const std::size_t receiver : {4, 5}) audit.on_request(member_at(receiver), range);
  }
  audit.poll(now);
  play({}, 0);
  EXPECT_TRUE(shunned().empty());
}

TEST_F(Audit, DoesNotTakeOneReceiversWord) {
  play({kCarol}, 1);
  EXPECT_TRUE(shunned().empty());
}

TEST_F(Audit, DoesNotTakeTheWordOfAsManyAsMayBeLying) {
  context.set_group(group_of(10, kAnn));
  for (std::size_t peer = 6; peer < 10; ++peer) context.meet(member_at(peer), now);
  play({kCarol}, 3);
  EXPECT_TRUE(shunned().empty());
  play({kCarol}, 4);
  EXPECT_EQ(shunned(), std::set{kCarol});
}

TEST_F(Audit, IsNotMisledByAWithholderThatComplainsOfTheOthers) {
  covers_up = true;
  play({kCarol}, 2);
  EXPECT_EQ(shunned(), std::set{kCarol});
}

TEST_F(Audit, ShunsARelayForLongerEachTime) {
  for (int round = 0; round < 3; ++round) play({kCarol}, 2);
  EXPECT_GT(context.peer(kCarol).misconduct.unused_until - now, 2 * context.timing.probation());
}

TEST_F(Audit, HearsReceiversThatAreBehindAndAskLate) {
  for (; turn < 30; ++turn) audit.on_assigned(member_at(1 + turn % 3), {turn * 100, turn * 100 + 100}, now);
  for (const Instant end = now + 5s; now < end; now += 100ms) {
    for (Peer& peer : context.peers) peer.held_end = 100, peer.reported = now, peer.report.catching_up = true;
    audit.poll(now);
  }
  for (Offset at = 100; at < 3000; at += 300) audit.on_request(member_at(4 + at % 200 / 100), {at, at + 100});
  EXPECT_EQ(audit.poll(now), (Range{100, 2900}));
  EXPECT_EQ(shunned(), std::set{kCarol});
}

TEST_F(Audit, BlamesNoRelayWhenEveryWayFails) {
  play({kBob, kCarol, kDave}, 2);
  EXPECT_TRUE(shunned().empty());
}

}  // namespace
}  // namespace tallyrun::multicast
