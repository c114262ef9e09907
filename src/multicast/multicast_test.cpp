// One whole multicast, seen from outside.
#include "multicast/multicast.h"

#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

const Bytes kBlock = block_of(1000);

Chunk chunk_of(MemberId origin, Range range, Leg leg = Leg::kFanOut, SequenceNumber sequence = 0) {
  return {leg, origin, range.begin, ByteView{kBlock}.subspan(range.begin, range.size()), sequence};
}

std::size_t bytes_in(const std::vector<Chunk>& chunks) {
  std::size_t bytes = 0;
  for (const Chunk& chunk : chunks) bytes += chunk.bytes.size();
  return bytes;
}

// The next request that Ann makes within a few seconds, and of whom.
std::optional<std::pair<MemberId, Request>> next_request(TestNode& ann) {
  for (const Instant end = ann.now + 3s; ann.now < end;) {
    ann.trains.clear();
    ann.run(1ms);
    for (const Train& train : ann.trains) {
      for (const Request& request : frames_in<Request>(train)) return {{train.to, request}};
    }
  }
  return std::nullopt;
}

TEST(Relaying, SendsAFirstHopToAllButItsOriginAndSignsForIt) {
  TestNode ann{4};
  ann.hear(kBob, {chunk_of(kBob, {0, 1000}, Leg::kFirstHop, 1 << 30)});
  ann.run(100ms);
  EXPECT_EQ(bytes_in(ann.sent_to<Chunk>(kBob)), 0);
  EXPECT_EQ(bytes_in(ann.sent_to<Chunk>(kCarol)), 1000);
  EXPECT_EQ(bytes_in(ann.sent_to<Chunk>(kDave)), 1000);
  EXPECT_EQ(ann.sent_to<RelayReceipt>(kBob).back().done_end, (1 << 30) + 1);
  EXPECT_EQ(ann.candidates.size(), 1);
}

TEST(Relaying, HandsBackWhatWaitedWhileTheProcessStood) {
  TestNode ann{4};
  const Instant arrived = ann.now;
  ann.now += 1s;
  ann.node.on_datagram({kBob, datagram_of({chunk_of(kBob, {0, 1000}, Leg::kFirstHop, 1 << 30)}), arrived},
                       ann.now);
  ann.run(100ms);
  EXPECT_TRUE(ann.sent_to<Chunk>(kCarol).empty());
  EXPECT_EQ(ann.sent_to<RelayReceipt>(kBob).at(0).missing.size(), 1);
}

TEST(Publishing, SendsABlockItselfInTheEndWhenNoRelaySignsForIt) {
  TestNode ann{4};
  for (int block = 0; block < 200; ++block) ann.node.publish(Slice::copy_of(kBlock), ann.now);
  ann.node.retire(ann.now);
  ann.run(10ms);
  ASSERT_GT(ann.node.status(ann.now).counters.first_hop_bytes_sent, 0);
  EXPECT_FALSE(ann.node.retired(ann.now));

  ann.run(10s);
  std::vector<Chunk> fanned_out = ann.sent_to<Chunk>(kDave);
  std::erase_if(fanned_out, [](const Chunk& chunk) { return chunk.leg != Leg::kFanOut; });
  EXPECT_EQ(bytes_in(fanned_out), 200 * kBlock.size());
  EXPECT_TRUE(ann.node.retired(ann.now));
}

TEST(Repair, AsksForExactlyWhatIsMissingAndTurnsToAnotherOnARefusal) {
  TestNode ann{4};
  ann.hear(kBob, {chunk_of(kDave, {0, 300}), chunk_of(kDave, {500, 1000})});
  const auto [first, request] = next_request(ann).value();
  EXPECT_EQ(request.origin, kDave);
  EXPECT_EQ(request.range, (Range{300, 500}));

  ann.hear(first, {Lack{kDave, request.range, /*busy=*/true}});
  const MemberId second = next_request(ann).value().first;
  EXPECT_NE(second, first);
  ann.hear(second, {chunk_of(kDave, request.range, Leg::kRepair)});
  EXPECT_FALSE(next_request(ann));
  EXPECT_EQ(copy_of(ann.candidates.at(0).bytes.view()), kBlock);
}

TEST(Repair, ServesStoredBytesAsVouchedForAndTheRestUnverifiedOrNotAtAll) {
  TestNode ann{3};
  ann.node.seek(kCarol, 400, ann.now);
  ann.hear(kCarol, {chunk_of(kCarol, {600, 800})});
  ann.run(1ms);
  ann.hear(kBob, {Request{kCarol, {0, 1000}}});
  ann.run(1ms);
  ASSERT_EQ(ann.reads.at(0).range, (Range{0, 400}));
  ann.node.on_read(ann.reads[0].id, Slice::copy_of(kBlock).part(0, 400), ann.now);
  ann.run(1ms);

  std::vector<std::pair<Leg, Range>> served;
  for (const Chunk& chunk : ann.sent_to<Chunk>(kBob)) served.emplace_back(chunk.leg, chunk.range());
  EXPECT_EQ(served, (decltype(served){{Leg::kUnverifiedRepair, {600, 800}}, {Leg::kRepair, {0, 400}}}));
  std::vector<Range> lacking;
  for (const Lack& lack : ann.sent_to<Lack>(kBob)) lacking.push_back(lack.range);
  EXPECT_EQ(lacking, (std::vector<Range>{{400, 600}, {800, 1000}}));
}

TEST(Repair, StillServesOneMemberWhileAnotherAsksForEverything) {
  TestNode ann{3};
  ann.node.seek(kCarol, 1 << 30, ann.now);
  for (Offset at = 0; at < 1 << 30; at += 1 << 20) ann.hear(kBob, {Request{kCarol, {at, at + (1 << 20)}}});
  EXPECT_LT(ann.node.status(ann.now).memory_bytes, 4 << 20);
  ann.hear(kCarol, {Request{kCarol, {7, 1000}}});
  ann.run(1ms);
  EXPECT_EQ(ann.reads.back().range, (Range{7, 1000}));
}

TEST(Membership, AMemberThatHasLeftIsSentNothingAndNotHeard) {
  TestNode ann{4};
  ann.hear(kBob, {chunk_of(kBob, {0, 1000}, Leg::kFirstHop, 1), Probe{.wants_echo = true}});
  ann.hear(kDave, {chunk_of(kDave, {500, 1000}, Leg::kFirstHop, 1), Request{kBob, {0, 1000}}});
  ann.node.set_group(group_of(3, kAnn), ann.now);
  ann.trains.clear();
  ann.hear(kDave, {chunk_of(kCarol, {0, 1000})});
  ann.run(3s);
  EXPECT_TRUE(
      std::none_of(ann.trains.begin(), ann.trains.end(), [](auto& train) { return train.to == kDave; }));
  EXPECT_EQ(ann.candidates.size(), 1);
  EXPECT_FALSE(ann.node.is_live(kDave, ann.now));
}

TEST(Deadlines, OfAnIdleNodeLieAheadAndAreFew) {
  Instant now = kStart;
  Multicast node{{}, group_of(4, kAnn), 1, now};
  int polls = 0;
  for (; now < kStart + 10s; now = node.next_deadline(), ++polls) {
    const Actions ignored = node.poll(now);
    ASSERT_GT(node.next_deadline(), now);
  }
  EXPECT_LT(polls, 400);
}

}  // namespace
}  // namespace tallyrun::multicast
