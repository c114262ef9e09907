#include "multicast/repair/holders.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

std::optional<MemberId> second_to_bob(Duration round_trip, bool sees_loss, double downlink_use,
                                      Duration to_origin = 30ms, int attempts = 0) {
  TestContext context{4, kAnn};
  context.meet(kBob, kStart, round_trip);
  context.meet(kCarol, kStart, round_trip + 5ms);
  context.meet(kDave, kStart, std::max(to_origin, round_trip + 10ms));
  context.report = {
      .downlink = TestNode::kLink, .downlink_used = TestNode::kLink * downlink_use, .sees_loss = sees_loss};
  Holders holders{context, context.random};
  holders.on_group();
  Suppliers suppliers;
  return holders.second_to(kBob, {kDave, &suppliers}, {.attempts = attempts}, kStart);
}

TEST(Holders, ARemoteMemberAsksTwoAtOnceWhileDatagramsAreLostAndItHasRoom) {
  EXPECT_EQ(second_to_bob(200ms, true, 0.3), kCarol);
  EXPECT_FALSE(second_to_bob(20ms, true, 0.3));
  EXPECT_FALSE(second_to_bob(200ms, false, 0.3));
  EXPECT_FALSE(second_to_bob(200ms, true, 0.9));
}

TEST(Holders, AnyMemberAsksTwoForBytesFromAfarOrThatItHasAskedForBefore) {
  EXPECT_EQ(second_to_bob(20ms, true, 0.3, /*to_origin=*/200ms), kCarol);
  EXPECT_EQ(second_to_bob(20ms, true, 0.3, /*to_origin=*/30ms, /*attempts=*/1), kCarol);
  EXPECT_FALSE(second_to_bob(20ms, false, 0.3, /*to_origin=*/200ms, /*attempts=*/1));
  EXPECT_FALSE(second_to_bob(20ms, true, 0.9, /*to_origin=*/200ms, /*attempts=*/1));
}

TEST(Holders, ShareABacklogInLongStretches) {
  TestContext context{3, kAnn};
  for (const MemberId holder : {kBob, kCarol}) context.meet(holder, kStart);
  Holders holders{context, context.random};
  holders.on_group();
  Suppliers suppliers;
  std::vector<MemberId> asked;
  while (asked.size() < 100) {
    asked.push_back(holders.choose({kDave, &suppliers}, {.range = {0, 1 << 30}}, kStart).value());
    holders.burden(asked.back(), context.timing.answer_burst() / 5, kStart);
  }
  EXPECT_NEAR(std::ranges::count(asked, kBob), 50, 10);
  EXPECT_LT(std::unique(asked.begin(), asked.end()) - asked.begin(), 10);
}

// Four holders are near, twenty are far, and thirty members are as far behind as Ann, who asks for 2% of each
// holder's uplink.
TEST(Holders, AreSharedAmongLaggardsSoThatTheNearestDoNotGetAllRequests) {
  constexpr std::size_t kNear = 4, kHolders = 24, kLaggards = 30;
  TestContext context{1 + kHolders + kLaggards, kAnn};
  context.report.muted = true;
  for (std::size_t index = 1; index < context.peers.size(); ++index) {
    context.meet(member_at(index), kStart, index <= kNear ? 120ms : 170ms);
    Report& report = context.peers[index].report;
    report.uplink = TestNode::kLink;
    report.muted = report.catching_up = index > kHolders;
  }
  Holders holders{context, context.random};
  holders.on_group();
  holders.count_laggards(kStart);
  Suppliers suppliers;
  const double request_bytes = (TestNode::kLink * 0.02 * kHolders).bytes_in(1ms);
  int of_near = 0;
  for (Instant now = kStart; now < kStart + 1s; now += 1ms) {
    const MemberId holder = holders.choose({kBob, &suppliers}, {.range = {0, 1 << 20}}, now).value();
    holders.burden(holder, holders.rate_of(holder).time_for(request_bytes), now);
    of_near += index_of(holder) <= kNear ? 1 : 0;
  }
  EXPECT_LT(of_near, 300);
}

TEST(Holders, IncludeAnOriginThatIsNoNeighbourOnceTheNeighboursKeepSupplyingFalseBlocks) {
  TestContext context{4, kAnn};
  for (const MemberId hub : {kBob, kCarol}) context.meet(hub, kStart);
  context.peer(kDave).reported = kStart;
  Holders holders{context, context.random};
  holders.on_group();
  Suppliers suppliers;
  const auto choose = [&] { return holders.choose({kDave, &suppliers, /*verified_only=*/true}, {}, kStart); };

  int false_blocks = 0;
  for (; false_blocks < 100 && choose() != kDave; ++false_blocks) suppliers.sole().on_false_block(kStart);
  EXPECT_GE(false_blocks, 4) << "one liar must not make everybody exchange keys with an origin";
  ASSERT_LT(false_blocks, 100);
  EXPECT_EQ(choose(), kDave) << "it has its whole turn";
}

}  // namespace
}  // namespace tallyrun::multicast
