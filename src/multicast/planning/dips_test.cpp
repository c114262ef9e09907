#include "multicast/planning/dips.h"

#include "multicast/planning/planner.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kIntake = Rate::megabytes(2), kLoad = Rate::megabytes(1), kDip = Rate::megabytes(0.3);

// Ann is the only origin. The first sixteen members vote.
class Dipping : public testing::Test {
 protected:
  explicit Dipping(std::size_t members = 160) : context{members, kAnn} {
    context.group.quorum = 11;
    context.report = {.downlink = kIntake, .output = kIntake, .intake = kIntake, .demand = kLoad};
    for (Peer& peer : context.peers) {
      peer.votes = index_of(peer.id) < 16;
      if (peer.id != kAnn) context.meet(peer.id, now);
      peer.report = {.downlink = kIntake, .output = kIntake, .intake = kIntake};
    }
  }

  std::span<Peer> members(std::size_t first, std::size_t count) {
    return std::span{context.peers}.subspan(first, count);
  }
  void dip(std::size_t first, std::size_t count, Rate intake = kDip) {
    for (Peer& peer : members(first, count)) peer.report.intake = intake;
  }
  // The part of her load that Ann may then send.
  double share_after(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 1s;
      for (Peer& peer : members(1, context.peers.size() - 1)) peer.heard = peer.reported = now;
      planner.solve(now);
    }
    return planner.plan().rate / kLoad;
  }

  Instant now = kStart;
  TestContext context;
  Planner planner{context, kStart};
};

TEST_F(Dipping, AFewThatKeepUpSlowNobodyForMinutes) {
  share_after(1min);
  dip(14, 10);
  EXPECT_NEAR(share_after(2min), 1, 0.01);
  EXPECT_NEAR(share_after(15min), 0.3, 0.02);
}

TEST_F(Dipping, OneThatFallsBehindSoonSlowsTheOrigins) {
  share_after(1min);
  dip(20, 1);
  context.peers[20].report.muted = true;
  EXPECT_NEAR(share_after(5s), 1, 0.01);
  EXPECT_NEAR(share_after(1min), 0.3, 0.01);
}

TEST_F(Dipping, SoDoesOneWhoseHostCannotStoreMore) {
  share_after(1min);
  dip(20, 1);
  context.peers[20].report.intake_limit = IntakeLimit::kHost;
  EXPECT_NEAR(share_after(1min), 0.3, 0.01);
}

TEST_F(Dipping, MoreThanAFewSlowTheOriginsAtOnce) {
  share_after(1min);
  dip(20, 11);
  EXPECT_NEAR(share_after(1s), 0.3, 0.01);
}

TEST_F(Dipping, SoDoVotersThatCommitsMaySoonWaitFor) {
  share_after(1min);
  dip(1, 2);
  EXPECT_NEAR(share_after(1s), 1, 0.01);
  dip(1, 3);
  EXPECT_NEAR(share_after(1s), 0.3, 0.01);
}

TEST_F(Dipping, ADownlinkThatWasAlwaysNarrowIsNeverOverrun) {
  dip(20, 1);
  for (const Duration span : {1s, 10s, 600s}) EXPECT_NEAR(share_after(span), 0.3, 0.01);
}

TEST_F(Dipping, AnUntriedDownlinkIsGoodOnlyForWhatItHasCarried) {
  Report& report = context.peers[20].report;
  report.intake_untried = true;
  report.downlink_used = kLoad / 2;
  share_after(2min);
  report.intake_untried = false;
  dip(20, 1);
  EXPECT_NEAR(share_after(1s), 0.5, 0.01);
}

class DippingAmongSixty : public Dipping {
 protected:
  DippingAmongSixty() : Dipping{60} {}
};

TEST_F(DippingAmongSixty, OneSlowsTheOriginsAtOnce) {
  share_after(1min);
  dip(20, 1);
  EXPECT_NEAR(share_after(1s), 0.3, 0.01);
}

}  // namespace
}  // namespace tallyrun::multicast
