#include "multicast/planning/planner.h"

#include "multicast/planning/relay_planner.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr Rate kLink = Rate::megabytes(12);

// Ann and three others. Each can send and take in 12 MB/s, and wants to send all that it can.
class Planning : public testing::Test {
 protected:
  Planning() {
    for (const MemberId peer : {kBob, kCarol, kDave}) context.meet(peer, kStart);
    for (const MemberId member : {kAnn, kBob, kCarol, kDave}) {
      report_of(member) = {.downlink = kLink,
                           .output = kLink,
                           .intake = kLink * 2,
                           .demand = kLink,
                           .terms = RelayTerms{kLink / 3}};
    }
  }

  Report& report_of(MemberId member) { return member == kAnn ? context.report : context.peer(member).report; }
  const Plan& plan() {
    planner.solve(kStart);
    return planner.plan();
  }
  const RelayPlan& relays(bool retiring = false) {
    plan();
    relay_planner.solve(retiring, kStart);
    return relay_planner.plan();
  }
  static double megabytes(Rate rate) { return rate / Rate::megabytes(1); }

  TestContext context{4, kAnn};
  Planner planner{context, kStart - 1min};
  RelayPlanner relay_planner{context, planner.plan(), context.outbox.retries, context.random};
};

TEST_F(Planning, CountsOnAsManySignatureChecksAsTheWeakestMemberAffords) {
  report_of(kBob).checks = Rate{900'000};
  report_of(kCarol).checks = Rate{40'000};
  EXPECT_EQ(plan().checks_least, Rate{40'000});
}

TEST_F(Planning, SharesTheUplinksEquallyWhenAllWantMore) {
  EXPECT_NEAR(megabytes(plan().total), 4 * 12.0 / 3, 0.01);
  EXPECT_NEAR(megabytes(plan().rate), 4, 0.01);
  EXPECT_EQ(plan().limit, Limit::kUplinks);
  EXPECT_TRUE(plan().contended);
}

TEST_F(Planning, OffersNoRelayingWithTheUplinkThatItsOwnStreamTakes) {
  for (const MemberId peer : {kBob, kCarol, kDave}) report_of(peer).demand = {};
  report_of(kAnn).demand = Rate::megabytes(4);
  EXPECT_NEAR(megabytes(plan().relay_capacity), (12 - 4) / 2.0, 0.01);
  report_of(kAnn).demand = Rate::megabytes(12);
  EXPECT_NEAR(megabytes(plan().relay_capacity), 0, 0.01);
}

TEST_F(Planning, KeepsItsOwnRelayForItsOwnStreamIfNoNeighbourOffersOne) {
  for (const MemberId peer : {kBob, kCarol, kDave}) {
    report_of(peer).demand = {};
    report_of(peer).terms->capacity = {};
  }
  EXPECT_NEAR(megabytes(plan().relay_capacity), 12.0 / 3, 0.01);
}

// Each of the two could send all that the other takes in, which would leave nothing to the rest.
TEST_F(Planning, GuardsATenthOfAnEqualShareOfTheLinksWhileTwoMembersCatchUp) {
  for (const MemberId peer : {kBob, kCarol}) {
    report_of(peer).intake = kLink / 4;
    report_of(peer).intake_limit = IntakeLimit::kBacklog;
  }
  EXPECT_GE(megabytes(plan().allowance), 12 * context.efficiency() / 4 / 10 - 0.01);
}

TEST_F(Planning, GivesAHeavierOriginMore) {
  context.peer(kAnn).weight = 5;
  EXPECT_NEAR(megabytes(plan().rate), 16.0 * 5 / 8, 0.01);
}

TEST_F(Planning, AllowsAQuietOriginItsFairRateWithoutPlanningForIt) {
  report_of(kAnn).demand = Rate::megabytes(1);
  EXPECT_NEAR(megabytes(plan().rate), 1, 0.01);
  EXPECT_NEAR(megabytes(plan().allowance), 4, 0.01);
  EXPECT_EQ(plan().limit, Limit::kDemand);
}

TEST_F(Planning, AnUplinkThatFallsByTwoThirdsCostsAllOriginsAlikeAndItsOwnerRelaysLess) {
  EXPECT_NEAR(megabytes(plan().relay_capacity), 4, 0.01);
  report_of(kAnn).output = kLink / 3;
  EXPECT_NEAR(megabytes(plan().rate), 40.0 / 3 / 4, 0.01);
  EXPECT_NEAR(plan().fair_rates[index_of(kBob)] / plan().rate, 1, 0.01);
  EXPECT_NEAR(megabytes(plan().relay_capacity), (4 - 40.0 / 12) / 2, 0.01);
}

TEST_F(Planning, NamesTheMemberWhoseDownlinkIsTheLimit) {
  report_of(kCarol).downlink = report_of(kCarol).intake = Rate::megabytes(3);
  report_of(kCarol).demand = Rate{};
  EXPECT_NEAR(megabytes(plan().total), 3, 0.01);
  EXPECT_EQ(plan().limit, Limit::kDownlink);
  EXPECT_EQ(plan().limiting_member, kCarol);
  EXPECT_FALSE(plan().downlink_overflows);
  report_of(kCarol).sees_loss = true;
  EXPECT_TRUE(plan().downlink_overflows);
}

TEST_F(Planning, PlansWithoutAMemberThatHasFallenSilent) {
  report_of(kDave).intake = Rate::megabytes(3);
  context.peer(kDave).reported = kStart - context.timing.liveness();
  EXPECT_NEAR(megabytes(plan().total), 3 * 12.0 / 2, 0.01);
  EXPECT_EQ(plan().fair_rates[index_of(kDave)], Rate{});
}

TEST_F(Planning, WithoutAMajorityAdmitsOnlyWhatItCouldSendToEveryoneItself) {
  context.peer(kCarol).reported = context.peer(kDave).reported = kLongAgo;
  EXPECT_LT(plan().ceiling, kLink / 3);
  EXPECT_LE(plan().allowance, plan().ceiling);
}

TEST_F(Planning, OffersNoRelayingWhileRetiringOrMutedOnANarrowDownlink) {
  EXPECT_GT(relays().offered, Rate{});
  EXPECT_EQ(relays(/*retiring=*/true).offered, Rate{});
  context.report.muted = true;
  context.report.intake = kLink * 4;
  EXPECT_GT(relays().offered, Rate{});
  context.report.intake = kLink;
  EXPECT_EQ(relays().offered, Rate{});
}

TEST_F(Planning, CountsNoCopyForAMutedMember) {
  report_of(kDave).muted = true;
  EXPECT_EQ(plan().copies, 2);
  EXPECT_NEAR(megabytes(plan().total), 4 * 12.0 / 2, 0.01);
}

}  // namespace
}  // namespace tallyrun::multicast
