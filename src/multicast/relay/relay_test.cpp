#include "multicast/relay/relay.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// To whom Ann fans out a chunk of her own, when Bob is her neighbour and she only hears of a third member.
std::vector<MemberId> receivers(bool meets_everyone) {
  TestContext context{3, kAnn};
  context.meet(kBob, kStart);
  context.peers[2].reported = kStart;
  Relay relay{context, context.outbox, context.random};
  relay.on_plan(TestNode::kLink, meets_everyone, false, kStart);
  relay.add_own(0, Slice::adopt(Bytes(100)), kStart);
  std::vector<MemberId> receivers;
  while (const std::optional<Train> train = relay.next_train(kStart)) receivers.push_back(train->to);
  return receivers;
}

TEST(Relay, TakesNothingFromOthersUnlessItIsAHub) {
  TestContext context{3, kAnn};
  Relay relay{context, context.outbox, context.random};
  const Bytes bytes(100);
  relay.on_first_hop({Leg::kFirstHop, kBob, 0, bytes, 0}, kStart, kStart);
  EXPECT_FALSE(relay.has_train());
  relay.poll(kStart);
  const RelayReceipt receipt = context.take<RelayReceipt>(kBob).at(0);
  EXPECT_EQ(receipt.missing.size(), 1);
  EXPECT_GT(receipt.penalty, context.timing.relay_queue_target());

  relay.on_plan(TestNode::kLink, true, /*for_others=*/true, kStart);
  relay.on_first_hop({Leg::kFirstHop, kBob, 0, bytes, 1}, kStart, kStart);
  EXPECT_TRUE(relay.has_train());
}

TEST(Relay, KeepsToItsNeighboursUnlessItMeetsEveryone) {
  EXPECT_EQ(receivers(true), (std::vector{member_at(2), kBob}));
  EXPECT_EQ(receivers(false), std::vector{kBob});
}

}  // namespace
}  // namespace tallyrun::multicast
