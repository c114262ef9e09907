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
