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

TEST(Relay, AccountsForEachChunkOfATrainWhetherItIsFastOrSlow) {
  for (const Rate capacity : {Rate::megabytes(0.1), Rate::megabytes(5), Rate::megabytes(100)}) {
    TestContext context{3, kAnn};
    context.meet(kCarol, kStart);
    Relay relay{context, context.outbox, context.random};
    relay.on_plan(capacity, false, /*for_others=*/true, kStart);
    const Bytes stream = block_of(40'500);
    relay.on_first_hops({Leg::kFirstHop, kBob, 0, Slice::copy_of(stream), 0, 1000}, kStart, kStart);
    Bytes relayed;
    while (const std::optional<Train> train = relay.next_train(kStart)) {
      for (const Chunk& chunk : frames_in<Chunk>(*train)) Writer{relayed}.bytes(chunk.bytes);
    }
    EXPECT_EQ(relayed, stream);
    relay.poll(kStart);
    const RelayReceipt receipt = context.take<RelayReceipt>(kBob).at(0);
    EXPECT_EQ(receipt.done_end, 41);
    EXPECT_TRUE(receipt.missing.empty());

    relay.on_collapse(kStart, kStart);
    relay.poll(kStart);
    EXPECT_EQ(context.take<RelayReceipt>(kBob).at(0).missing, (std::vector<Range>{{0, 41}}));
  }
}

// It can relay four chunks a millisecond. Bob hands it one, and Dave twelve, whatever the receipts say.
TEST(Relay, KeepsItsQueueShortForOthersWhileOneClientFloodsIt) {
  TestContext context{4, kAnn};
  context.meet(kCarol, kStart);
  const Bytes bytes(1400);
  const Rate capacity = Rate::of(4.0 * static_cast<double>(bytes.size()), 1ms);
  Relay relay{context, context.outbox, context.random};
  relay.on_plan(capacity, false, /*for_others=*/true, kStart);

  Pacer uplink;
  uplink.set_rate(capacity, 1ms, kStart);
  std::size_t bytes_of_bob = 0;
  Duration queue_longest{};
  for (SequenceNumber step = 0; step < 50'000; ++step) {
    const Instant now = kStart + static_cast<int>(step) * 1ms;
    for (SequenceNumber sequence = 12 * step; sequence < 12 * (step + 1); ++sequence)
      relay.on_first_hop({Leg::kFirstHop, kDave, sequence * bytes.size(), bytes, sequence}, now, now);
    relay.on_first_hop({Leg::kFirstHop, kBob, step * bytes.size(), bytes, step}, now, now);
    while (uplink.debt(now) <= 0 && relay.has_train()) {
      const Slice train = relay.next_train(now).value().datagrams.slice();
      uplink.charge(static_cast<double>(train.size()), now);
      for (const Chunk& chunk : frames_in<Chunk>(train.view()))
        bytes_of_bob += chunk.origin == kBob ? chunk.bytes.size() : 0;
    }
    if (now > kStart + 5s) queue_longest = std::max(queue_longest, relay.state(now).queue);
  }
  EXPECT_GT(bytes_of_bob, 49'800 * bytes.size());
  EXPECT_LT(queue_longest, context.timing.round_trip_max);
}

TEST(Relay, SendsFirstWhatLeftItsOriginFirst) {
  TestContext context{4, kAnn};
  context.meet(kBob, kStart, 20ms);
  context.meet(kCarol, kStart, 120ms);
  context.meet(kDave, kStart, 200ms);
  Relay relay{context, context.outbox, context.random};
  relay.on_plan(TestNode::kLink, false, /*for_others=*/true, kStart);
  const Bytes bytes(100);
  relay.on_first_hop({Leg::kFirstHop, kBob, 0, bytes, 0}, kStart, kStart);
  relay.on_first_hop({Leg::kFirstHop, kBob, 100, bytes, 1}, kStart + 20ms, kStart + 20ms);
  relay.on_first_hop({Leg::kFirstHop, kCarol, 0, bytes, 0}, kStart + 60ms, kStart + 60ms);

  std::vector<MemberId> origins;
  while (const std::optional<Train> train = relay.next_train(kStart + 60ms)) {
    if (train->to != kDave) continue;
    for (const Chunk& chunk : frames_in<Chunk>(train->datagrams.view())) origins.push_back(chunk.origin);
  }
  EXPECT_EQ(origins, (std::vector{kBob, kCarol, kBob}));
}

TEST(Relay, LetsAnOldBlockOvertakeButNoClaimedAgeStarvesTheOthers) {
  TestContext context{4, kAnn};
  for (const MemberId peer : {kBob, kCarol, kDave}) context.meet(peer, kStart);
  Relay relay{context, context.outbox, context.random};
  relay.on_plan(TestNode::kLink, false, /*for_others=*/true, kStart);
  const Bytes bytes(100);
  const Instant later = kStart + 300ms;
  relay.on_first_hop({Leg::kFirstHop, kBob, 0, bytes, 0}, kStart, kStart);
  relay.on_first_hop({Leg::kFirstHop, kBob, 100, bytes, 1}, later, later);
  relay.on_first_hop(Chunk{Leg::kFirstHop, kCarol, 0, bytes, 0, /*age=*/500ms}, later, later);

  std::vector<MemberId> origins;
  while (const std::optional<Train> train = relay.next_train(later)) {
    if (train->to != kDave) continue;
    for (const Chunk& chunk : frames_in<Chunk>(*train)) origins.push_back(chunk.origin);
  }
  EXPECT_EQ(origins, (std::vector{kBob, kCarol, kBob}));
}

// Its rounds hold one datagram each.
struct NarrowRelay : testing::Test {
  NarrowRelay() {
    for (const MemberId peer : {kBob, kCarol}) context.meet(peer, kStart);
    relay.on_plan(Rate::megabytes(0.05), false, /*for_others=*/true, kStart);
    relay.add_own(0, Slice::adopt(Bytes(5000)), kStart);
  }

  TestContext context{3, kAnn};
  Relay relay{context, context.outbox, context.random};
};

TEST_F(NarrowRelay, LeavesRoomForVotesInEveryRound) {
  while (const std::optional<Train> train = relay.next_train(kStart))
    EXPECT_LE(train->datagrams.size() + room_for_riders(1, /*votes=*/true) / 2, train->datagram_bytes);
}

TEST_F(NarrowRelay, TellsOfAnArrivalAtOnceAndLetsTheNextReceiptRideOnARound) {
  const Bytes bytes(100);
  relay.on_first_hop({Leg::kFirstHop, kBob, 0, bytes, 0}, kStart + 1ms, kStart + 1ms);
  relay.poll(kStart + 1ms);
  EXPECT_EQ(context.take<RelayReceipt>(kBob).size(), 1);

  const Instant later = kStart + 1ms + context.timing.receipt_interval();
  relay.poll(later);
  EXPECT_TRUE(context.take<RelayReceipt>(kBob).empty());
  for (int turn = 0; turn < 2; ++turn) {
    const Train train = relay.next_train(later).value();
    EXPECT_EQ(train.count(), 1);
    EXPECT_EQ(frames_in<RelayReceipt>(train).size(), train.to == kBob ? 1 : 0);
  }
}

TEST(Relay, KeepsToItsNeighboursUnlessItMeetsEveryone) {
  EXPECT_EQ(receivers(true), (std::vector{member_at(2), kBob}));
  EXPECT_EQ(receivers(false), std::vector{kBob});
}

}  // namespace
}  // namespace tallyrun::multicast
