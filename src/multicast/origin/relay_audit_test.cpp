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

TEST_F(Audit, BlamesNoRelayWhenEveryWayFails) {
  play({kBob, kCarol, kDave}, 2);
  EXPECT_TRUE(shunned().empty());
}

}  // namespace
}  // namespace tallyrun::multicast
