// Parity from end to end: when an origin sends it, what a receiver makes of it, and what a liar can do with
// it.
#include "multicast/wire/parity.h"

#include "multicast/origin/redundancy.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kChunkBytes = 1280;

class Parity : public testing::Test {
 protected:
  Parity() { ann.run(2s); }

  // Dave relays Carol's next block.
  void send_all_but(const Bytes& block, Range lost) {
    for (const Range part : {Range{0, lost.begin}, Range{lost.end, block.size()}}) {
      for (Offset at = part.begin; at < part.end; at += kChunkBytes) {
        const ByteView bytes = ByteView{block}.subspan(at, std::min(kChunkBytes, part.end - at));
        ann.hear(kDave, {Chunk{Leg::kFanOut, kCarol, accepted + at, bytes}});
      }
    }
    ann.run(1ms);
  }
  void send_parity_through_bob(const Bytes& block, std::size_t bytes) {
    const auto [offset, records] = encode_parity(accepted, block, bytes, SIZE_MAX);
    ann.hear(kBob, {Chunk{Leg::kFanOut, kCarol, offset, records.view()}});
    ann.run(1ms);
  }
  // As custody would. False if there is no candidate, or a wrong one.
  bool verify(const Bytes& block) {
    const std::vector<Extract> candidates = std::exchange(ann.candidates, {});
    if (candidates.empty()) return false;
    const bool is_right = std::ranges::equal(candidates.front().bytes.view(), block);
    is_right ? ann.node.accept(kCarol, accepted += block.size(), ann.now) : ann.node.reject(kCarol, ann.now);
    return is_right;
  }

  TestNode ann{4};
  Offset accepted = 0;
};

TEST_F(Parity, MakesUpForALossAnywhereInABlockOfAnySizeWhicheverComesFirst) {
  Random random{1};
  for (int round = 0; round < 100; ++round) {
    const Bytes block = block_of(32 + random.below(64 << round % 14));
    const Offset from = random.below(block.size());
    const Range lost{from, std::min<Offset>(block.size(), from + 1 + random.below(4000))};
    if (round % 2 == 0) send_parity_through_bob(block, 12'000);
    send_all_but(block, lost);
    if (round % 2 == 1) send_parity_through_bob(block, 12'000);
    ASSERT_TRUE(verify(block)) << round;
    ann.run(10ms);
  }
  EXPECT_EQ(ann.node.status(ann.now).counters.repair_requests, 0);
  EXPECT_EQ(ann.node.status(ann.now).memory_bytes, 0);
}

TEST_F(Parity, ThatFallsShortLeavesTheGapToRepair) {
  const Bytes block = block_of(20'000);
  send_all_but(block, {5000, 9000});
  send_parity_through_bob(block, 2000);
  ann.run(1s);
  EXPECT_TRUE(ann.candidates.empty());
  EXPECT_GT(ann.node.status(ann.now).counters.repair_requests, 0);
}

TEST_F(Parity, ThatIsFalseSpoilsOneBlockInATermAndGetsNobodyBlamed) {
  const Bytes block = block_of(5000);
  Bytes other = block;
  other[1500] ^= 1;
  const auto lie = [&] {
    send_parity_through_bob(other, 2000);
    send_all_but(block, {1000, 2000});
  };
  lie();
  ASSERT_EQ(ann.candidates.size(), 1);
  ASSERT_FALSE(verify(block));
  lie();
  EXPECT_TRUE(ann.candidates.empty()) << "the same block was spoiled twice";
  ann.hear(kCarol, {Chunk{Leg::kFanOut, kCarol, 0, block}});
  ann.run(1ms);
  ASSERT_TRUE(verify(block));

  for (int next = 0; next < 10; ++next) {
    lie();
    send_all_but(block, {});
    ASSERT_TRUE(verify(block));
  }
  for (const MemberId honest : {kAnn, kCarol, kDave}) {
    EXPECT_EQ(ann.status_of(honest).false_chunks, 0);
    EXPECT_FALSE(ann.status_of(honest).strained);
  }

  ann.run(31s);
  send_all_but(block, {1000, 2000});
  send_parity_through_bob(block, 2000);
  EXPECT_TRUE(verify(block));
}

TEST_F(Parity, OfBlocksThatDoNotExistTakesLittleMemoryAndNotForLong) {
  const Bytes block = block_of(40'000);
  for (accepted = 0; accepted < 1500; ++accepted) {
    const auto [offset, records] = encode_parity(accepted, block, 15'000, SIZE_MAX);
    ann.hear(kBob, {Chunk{Leg::kFanOut, kCarol, offset, records.view()}});
  }
  EXPECT_LE(ann.node.status(ann.now).memory_bytes, Settings{}.memory_bytes / 16);
  for (int sweep = 0; sweep < 2; ++sweep) {
    ann.run(1s);
    send_parity_through_bob(block, 100);
  }
  EXPECT_LT(ann.node.status(ann.now).memory_bytes, 2000);
  EXPECT_EQ(ann.node.status(ann.now).counters.repair_requests, 0);
}

TEST_F(Parity, ThatIsAnnouncedOrFollowsALongLossIsNotAskedFor) {
  const Bytes noise(100);
  ann.hear(kBob, {Sent{kCarol, {kParityOffset, kParityOffset + 1000}}});
  ann.node.on_datagram({kBob, datagram_of({Chunk{Leg::kFanOut, kBob, kParityOffset, noise}}), ann.now, 20},
                       ann.now);
  ann.run(1s);
  EXPECT_EQ(ann.node.status(ann.now).counters.repair_requests, 0);
}

// Of a block of 20 kB among ten members, of which so many lose datagrams on their way to the origin.
std::size_t parity_bytes(double load, std::size_t losing) {
  TestContext context{10, kAnn};
  for (std::size_t peer = 1; peer < 10; ++peer) {
    context.meet(member_at(peer), kStart);
    if (peer <= losing) context.peers[peer].missed = kStart;
  }
  context.report.sees_loss = true;
  context.report.output = TestNode::kLink;
  const Plan plan{.total = TestNode::kLink * load, .output_each = TestNode::kLink};
  Redundancy redundancy{context, plan, context.outbox.retries};
  redundancy.on_plan(kStart);
  return redundancy.parity_of({0, Slice::adopt(block_of(20'000))}, kStart).bytes.size();
}

TEST(Redundancy, ShrinksToNothingAsTheLoadRises) {
  EXPECT_GT(parity_bytes(0.2, 9), 5000);
  EXPECT_GT(parity_bytes(0.6, 9), 0);
  EXPECT_LT(parity_bytes(0.6, 9), 4000);
  EXPECT_EQ(parity_bytes(0.8, 9), 0);
}

TEST(Redundancy, IsNotCalledUpByAsFewAsMayBeLying) {
  EXPECT_EQ(parity_bytes(0.2, 3), 0);
  EXPECT_GT(parity_bytes(0.2, 4), 0);
}

}  // namespace
}  // namespace tallyrun::multicast
