#include "multicast/repair/holders.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

std::optional<MemberId> second_to_bob(Duration round_trip, bool sees_loss, double downlink_use) {
  TestContext context{3, kAnn};
  context.meet(kBob, kStart, round_trip);
  context.meet(kCarol, kStart, round_trip + 5ms);
  context.report = {
      .downlink = TestNode::kLink, .downlink_used = TestNode::kLink * downlink_use, .sees_loss = sees_loss};
  Holders holders{context, context.random};
  holders.on_group();
  Suppliers suppliers;
  return holders.second_to(kBob, {kDave, &suppliers}, kStart);
}

TEST(Holders, ARemoteMemberAsksTwoAtOnceWhileDatagramsAreLostAndItHasRoom) {
  EXPECT_EQ(second_to_bob(200ms, true, 0.3), kCarol);
  EXPECT_FALSE(second_to_bob(20ms, true, 0.3));
  EXPECT_FALSE(second_to_bob(200ms, false, 0.3));
  EXPECT_FALSE(second_to_bob(200ms, true, 0.9));
}

}  // namespace
}  // namespace tallyrun::multicast
