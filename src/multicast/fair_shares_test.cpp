// No member can take the memory or the repairs that the others need, or spoil their streams
// unseen.
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr MemberId kEve{4};
constexpr std::size_t kChunkBytes = 1400;
const Settings kSmall{.uplink_hint = TestNode::kLink,
                      .downlink_hint = TestNode::kLink,
                      .memory_bytes = 4 << 20,
                      .block_bytes_max = 1 << 20};

void fan_out(TestNode& ann, MemberId from, MemberId origin, Offset offset, ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    const ByteView part = bytes.subspan(at, std::min(kChunkBytes, bytes.size() - at));
    ann.hear(from, {Chunk{Leg::kFanOut, origin, offset + at, part}});
  }
  ann.run(1ms);
  ann.run(ann.node.pace().store_interval);
}

std::size_t bytes_of(const std::vector<Chunk>& chunks, MemberId origin) {
  std::size_t bytes = 0;
  for (const Chunk& chunk : chunks) bytes += chunk.origin == origin ? chunk.bytes.size() : 0;
  return bytes;
}

// Eve spoils the first block of this stream at Ann, who then gets the true one from its origin.
void spoil_first_block(TestNode& ann, MemberId origin) {
  Bytes altered = block_of(100);
  altered.back() ^= 1;
  fan_out(ann, kEve, origin, 0, altered);
  ann.node.reject(origin, ann.now);
  fan_out(ann, origin, origin, 0, block_of(100));
  ann.node.accept(origin, 100, ann.now);
  ann.candidates.clear();
}

TEST(Repairs, AreTakenOnlyFromWhoWasAsked) {
  TestNode ann{5};
  ann.run(2s);
  ann.hear(kCarol, {Sent{kBob, {0, 100}}});
  ann.run(20ms);
  std::vector<MemberId> asked, unasked;
  for (const MemberId peer : {kBob, kCarol, kDave, kEve})
    (ann.sent_to<Request>(peer).empty() ? unasked : asked).push_back(peer);
  ASSERT_FALSE(asked.empty() || unasked.empty());

  const Bytes block = block_of(100);
  for (const Leg leg : {Leg::kUnverifiedRepair, Leg::kRepair})
    ann.hear(unasked[0], {Chunk{leg, kBob, 0, block}});
  ann.run(1ms);
  EXPECT_TRUE(ann.candidates.empty());
  EXPECT_EQ(ann.status_of(unasked[0]).bad_repairs, 2);
  ann.hear(asked[0], {Chunk{Leg::kUnverifiedRepair, kBob, 0, block}});
  ann.run(1ms);
  EXPECT_EQ(ann.candidates.size(), 1);
}

TEST(Repairs, ThatProveFalseAreChargedToTheirSenderWhoMustThenVouch) {
  TestNode ann{2};
  ann.run(2s);
  ann.hear(kBob, {Sent{kBob, {0, 100}}});
  ann.run(20ms);
  Bytes altered = block_of(100);
  altered.back() ^= 1;
  ann.hear(kBob, {Chunk{Leg::kUnverifiedRepair, kBob, 0, altered}});
  ann.run(1ms);
  ann.node.reject(kBob, ann.now);
  fan_out(ann, kBob, kBob, 0, block_of(100));
  ann.node.accept(kBob, 100, ann.now);
  EXPECT_EQ(ann.status_of(kBob).bad_repairs, 1);
  EXPECT_EQ(ann.status_of(kBob).altered_chunks, 0) << "it may only have passed them on";

  ann.hear(kBob, {Sent{kBob, {100, 200}}});
  ann.run(20ms);
  EXPECT_EQ(ann.sent_to<Request>(kBob).back().range.begin, 100);
  EXPECT_TRUE(ann.sent_to<Request>(kBob).back().verified_only);
}

// An origin can hand false bytes to an honest relay.
TEST(ARelay, ThatOneOriginHasFramedIsStillHeardOnOtherStreams) {
  TestNode ann{5};
  spoil_first_block(ann, kBob);
  fan_out(ann, kEve, kBob, 100, block_of(100));
  EXPECT_TRUE(ann.candidates.empty());
  fan_out(ann, kEve, kCarol, 0, block_of(100));
  EXPECT_EQ(ann.candidates.size(), 1);
}

TEST(ARelay, ThatSpoilsAThirdOfTheStreamsIsHeardOnNone) {
  TestNode ann{5};
  for (const MemberId origin : {kBob, kDave}) spoil_first_block(ann, origin);
  fan_out(ann, kEve, kCarol, 0, block_of(100));
  EXPECT_TRUE(ann.candidates.empty());
}

TEST(Memory, ThatAnUnfinishedStreamHasFilledIsTakenBackForAnother) {
  TestNode ann{5, kSmall};
  ann.reports[index_of(kEve)].stream_end = 1 << 30;
  fan_out(ann, kEve, kEve, 0, ByteView{block_of(1 << 20)}.first(4));
  for (Offset round = 0; round < 20; ++round) {
    fan_out(ann, kEve, kEve, (2 + 4 * round) << 20, Bytes(4 << 20));
    ann.run(100ms);
    fan_out(ann, kCarol, kBob, round * 100'000, block_of(100'000));
    ASSERT_EQ(ann.candidates.size(), round + 1);
    ann.node.accept(kBob, (round + 1) * 100'000, ann.now);
    ASSERT_LE(ann.node.status(ann.now).memory_bytes, kSmall.memory_bytes + kSmall.block_bytes_max);
  }
}

TEST(Memory, IsTakenBackFromTheOnlyUnfinishedStream) {
  TestNode ann{5, kSmall};
  fan_out(ann, kEve, kEve, 1 << 20, Bytes(4 << 20));
  for (Offset offset = 8 << 20; offset < 9 << 20; offset += 1000) fan_out(ann, kEve, kEve, offset, Bytes(1));
  fan_out(ann, kCarol, kBob, 0, block_of(1000));
  EXPECT_EQ(ann.candidates.size(), 1);
}

TEST(Memory, ThatAnotherHasFilledInAStreamsNameIsTakenBackForItsNextBlock) {
  TestNode ann{5, kSmall};
  fan_out(ann, kEve, kBob, 1 << 30, Bytes(4 << 20));
  fan_out(ann, kCarol, kBob, 0, block_of(100'000));
  EXPECT_EQ(ann.candidates.size(), 1);
}

TEST(Refusals, CannotGrindAGapIntoManyRequests) {
  TestNode ann{5};
  ann.reports[index_of(kEve)].stream_end = 1 << 20;
  ann.run(2s);
  const std::uint64_t before = ann.node.status(ann.now).counters.repair_requests;
  for (Offset step = 0; step < 1000; ++step, ann.run(1ms)) {
    for (Offset at = step * 40; at < (step + 1) * 40; at += 2) ann.hear(kEve, {Lack{kEve, {at, at + 1}}});
  }
  EXPECT_LT(ann.node.status(ann.now).counters.repair_requests - before, 500);
}

TEST(Holdings, AreReadOnlyAsOftenAsTheyWereAskedFor) {
  TestNode ann{3};
  ann.hear(kBob, {Holdings{kAnn, {0, 0, 0}}});
  ann.hear(kBob, {Holdings{kAnn, {0, 0, 1000}}});
  EXPECT_EQ(ann.status_of(kCarol).bytes_behind, 0);
}

TEST(RequestFloods, LeaveOthersTheirTurn) {
  TestNode ann{10, kSmall};
  ann.node.seek(kCarol, 1 << 30, ann.now);
  const std::vector<Frame> flood(100, Request{kCarol, {0, kRequestBytesMax}});
  for (int step = 0; step < 2000; ++step) {
    for (const std::size_t flooder : {7, 8, 9}) ann.hear(member_at(flooder), flood);
    if (step % 100 == 50) ann.hear(kBob, {Request{kCarol, {0, 50'000}}});
    ann.run(1ms);
    for (const Read& read : std::exchange(ann.reads, {}))
      ann.node.on_read(read.id, Slice::adopt(Bytes(read.range.size())), ann.now);
  }
  EXPECT_GE(bytes_of(ann.sent_to<Chunk>(kBob), kCarol), 20 * 8 * kChunkBytes);
  const std::uint64_t control = ann.node.status(ann.now).counters.control_bytes_sent;
  EXPECT_LT(static_cast<double>(control), TestNode::kLink.bytes_in(2s) * 0.15);
}

}  // namespace
}  // namespace tallyrun::multicast
