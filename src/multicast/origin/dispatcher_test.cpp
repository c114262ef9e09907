#include "multicast/origin/dispatcher.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Ann's own uplink is so slow that Bob is always the quicker way.
class OneRelay : public testing::Test {
 protected:
  OneRelay() {
    context.meet(kBob, kStart);
    context.peer(kBob).report.terms = RelayTerms{TestNode::kLink};
    context.report.downlink = TestNode::kLink;
    plan.rate = relays.rate_announced = plan.allowance = plan.ceiling = TestNode::kLink;
    plan.copies = 2;
    plan.relay_capacity = Rate{1000};
    dispatcher.on_plan(kStart);
  }

  void hand_back(const Train& first_hop) {
    const SequenceNumber sequence = frames_in<Chunk>(first_hop.datagrams.view()).at(0).sequence;
    dispatcher.on_receipt(kBob, {.seen_end = sequence + 1, .missing = {{sequence, sequence + 1}}}, kStart);
  }

  TestContext context{3, kAnn};
  Plan plan;
  Relay own_relay{context, context.outbox, context.random};
  RelayPlan relays;
  Dispatcher dispatcher{context, plan, relays, own_relay, context.outbox, context.conduct, context.random};
};

TEST_F(OneRelay, TheStreamsEndFallsWhenItGoesOnFromAnEarlierPlace) {
  dispatcher.publish(9000, Slice::copy_of(block_of(100)), kStart);
  dispatcher.publish(1000, Slice::copy_of(block_of(100)), kStart);
  EXPECT_EQ(dispatcher.dispatched_end(), 1000);
}

TEST_F(OneRelay, ParityFollowsABlockOnlyIfThereIsMemoryForIt) {
  constexpr std::size_t kBlockBytes = 10'000;
  context.settings.memory_bytes = 8 * kBlockBytes;
  context.report.sees_loss = true;
  context.peer(kBob).missed = kStart;
  plan.output_each = plan.intake_least = context.report.output = TestNode::kLink * 10;
  dispatcher.on_plan(kStart);
  context.allowance_left = [] { return std::size_t{0}; };
  dispatcher.publish(0, Slice::adopt(block_of(kBlockBytes)), kStart);
  EXPECT_EQ(dispatcher.memory(), kBlockBytes);
  context.allowance_left = [] { return std::size_t{kBlockBytes}; };
  dispatcher.publish(kBlockBytes, Slice::adopt(block_of(kBlockBytes)), kStart);
  EXPECT_GT(dispatcher.memory(), 2 * kBlockBytes);
}

// Returned pieces go first, so one that went round for ever would hold up the whole stream.
TEST_F(OneRelay, APieceThatKeepsComingBackIsSentByItsOriginInTheEnd) {
  dispatcher.publish(0, Slice::adopt(block_of(100)), kStart);
  int tries = 0;
  for (std::optional<Train> train; tries < 100 && (train = dispatcher.next_train(kStart)); ++tries) {
    hand_back(*train);
  }
  EXPECT_GT(tries, 1);
  EXPECT_LT(tries, 10);
  EXPECT_TRUE(own_relay.has_train());
  EXPECT_EQ(dispatcher.memory(), 0U);
}

TEST_F(OneRelay, AFirstHopTellsHowLongAgoItsBlockWasSaved) {
  dispatcher.publish(0, Slice::adopt(block_of(100)), kStart);
  const Train train = dispatcher.next_train(kStart + 40ms).value();
  EXPECT_EQ(frames_in<Chunk>(train).at(0).age, 40ms);
}

TEST_F(OneRelay, AChunkKeepsItsAgeOnItsSecondWay) {
  dispatcher.publish(0, Slice::adopt(block_of(100)), kStart);
  hand_back(dispatcher.next_train(kStart).value());
  EXPECT_EQ(frames_in<Chunk>(dispatcher.next_train(kStart + 40ms).value()).at(0).age, 40ms);
}

// Bob is idle, but takes a tenth of a second to fan out a datagram. Carol is fast, and usually has a queue.
class SlowAndFastRelay : public OneRelay {
 protected:
  SlowAndFastRelay() {
    context.report.uplink = TestNode::kLink;
    for (int second = 0; second < 30; ++second) {
      now += 1s;
      context.neighbours.clear();
      for (const MemberId relay : {kBob, kCarol}) context.meet(relay, now);
      context.peer(kBob).report.terms = RelayTerms{Rate::of(context.datagram_payload(), 100ms)};
      context.peer(kCarol).report.terms = RelayTerms{Rate::of(context.datagram_payload(), 10ms)};
      context.peer(kCarol).on_relay_state({200ms, 1}, now);
      dispatcher.on_plan(now);
    }
  }

  Train first_hop_of(std::size_t bytes) {
    dispatcher.publish(0, Slice::adopt(block_of(bytes)), now);
    return dispatcher.next_train(now).value();
  }

  Instant now = kStart;
};

TEST_F(SlowAndFastRelay, TheSlowOneGetsWholeDatagramsAndWhatItHandsBackGoesToTheFastOne) {
  const Train first = first_hop_of(2000);
  ASSERT_EQ(first.to, kBob);
  hand_back(first);
  const Train second = dispatcher.next_train(now).value();
  EXPECT_EQ(second.to, kCarol);
  EXPECT_EQ(frames_in<Chunk>(second).at(0).offset, 0);
}

TEST_F(SlowAndFastRelay, TheFastOneGetsABlocksShortEnd) { EXPECT_EQ(first_hop_of(500).to, kCarol); }

TEST_F(OneRelay, IsJoinedByAFartherOneWhosePartOfABlockLeavesFirst) {
  context.meet(kCarol, kStart, 60ms);
  for (const MemberId relay : {kBob, kCarol})
    context.peer(relay).report.terms = RelayTerms{Rate::megabytes(1)};
  dispatcher.on_plan(kStart);
  dispatcher.publish(0, Slice::adopt(block_of(50'000)), kStart);
  std::vector<MemberId> order;
  while (const std::optional<Train> train = dispatcher.next_train(kStart)) {
    if (order.empty() || order.back() != train->to) order.push_back(train->to);
  }
  EXPECT_EQ(order, (std::vector{kCarol, kBob}));
}

}  // namespace
}  // namespace tallyrun::multicast
