#include "multicast/repair/repair_server.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

class Answers : public testing::Test {
 protected:
  Answers() {
    context.allowance_left = [] { return std::size_t{0}; };
    context.meet(kBob, kStart);
    reassembler.on_group(kStart);
  }

  TestContext context{3, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  RepairServer server{context, reassembler, context.outbox, context.conduct};
};

TEST_F(Answers, OfCrumbsKeepToTheirMemoryAndDrawFewRefusals) {
  constexpr Offset kEnd = 200'000;
  const Bytes crumb(1);
  for (Offset offset = 1000; offset < kEnd; offset += 2)
    reassembler.on_chunk(kBob, Chunk{Leg::kFanOut, kBob, offset, crumb}, kStart);
  ASSERT_GT(reassembler.memory(), 2 * context.memory_for_repairs());

  server.on_request(kBob, {kBob, {1000, kEnd}}, kStart);
  EXPECT_LE(server.memory(), context.memory_for_repairs());
  const std::vector<Lack> lacks = context.take<Lack>(kBob);
  EXPECT_LT(context.taken.size(), kEnd / 10);
  EXPECT_EQ(std::ranges::max(lacks, {}, [](const Lack& lack) { return lack.range.end; }).range.end, kEnd);
}

TEST_F(Answers, OfAnothersCrumbsAreNotHeldAgainstWhoAsks) {
  constexpr Offset kEnd = 200'000;
  context.report.uplink = Rate::megabits(10);
  const Bytes crumb(1);
  for (Offset offset = 1000; offset < kEnd; offset += 2)
    reassembler.on_chunk(kCarol, Chunk{Leg::kFanOut, kCarol, offset, crumb}, kStart);
  for (int request = 0; request < 100; ++request) {
    ASSERT_TRUE(server.admits_request(kBob, kStart));
    server.on_request(kBob, {kCarol, {1000, kEnd}}, kStart);
    while (server.has_train()) server.next_train();
  }
  EXPECT_FALSE(context.peer(kBob).misconduct.is_strained(kStart));
}

TEST_F(Answers, ThatWaitDoNotKeepAVoidedBlockAlive) {
  const Bytes block = block_of(200'000);
  reassembler.on_chunk(kBob, {Leg::kFanOut, kBob, 0, ByteView{block}}, kStart);
  const Slice candidate = context.outbox.actions.candidates.at(0).bytes.slice();
  server.on_request(kBob, {kBob, {100, 101}}, kStart);
  reassembler.seek(kBob, 0, true, kStart);

  // As whoever gets that memory next would.
  const_cast<std::uint8_t*>(candidate.data())[100] ^= 1;
  const Train train = server.next_train();
  EXPECT_EQ(frames_in<Chunk>(train).at(0).bytes[0], block[100]);
}

class SlowReads : public testing::Test {
 protected:
  static constexpr MemberId kDave = member_at(3);

  SlowReads() {
    context.allowance_left = [] { return std::size_t{0}; };
    for (const MemberId peer : {kBob, kCarol}) context.meet(peer, kStart);
    reassembler.on_group(kStart);
    for (const MemberId origin : {kAnn, kBob, kCarol, kDave}) reassembler.seek(origin, 1000, true, kStart);
  }
  // Whether the request is taken to the disk.
  bool reads(MemberId client, MemberId origin, Duration after) {
    const std::size_t before = context.outbox.actions.reads.size();
    server.on_request(client, {origin, {0, 1}}, kStart + after);
    return context.outbox.actions.reads.size() > before;
  }

  TestContext context{4, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  RepairServer server{context, reassembler, context.outbox, context.conduct};
};

TEST_F(SlowReads, ThatHangStopTheirStreamAndAllOnceAnothersHangsToo) {
  ASSERT_TRUE(reads(kBob, kBob, 0s));
  EXPECT_FALSE(reads(kBob, kBob, 5s));
  EXPECT_TRUE(reads(kBob, kCarol, 5s));
  EXPECT_FALSE(reads(kBob, kDave, 10s));
  EXPECT_TRUE(reads(kBob, kAnn, 10s));
}

TEST_F(SlowReads, InOneMembersQueueStopNobodyElse) {
  for (int request = 0; request < 10; ++request) ASSERT_TRUE(reads(kBob, kDave, 0s));
  for (std::size_t ended = 0; ended < 5; ++ended)
    server.on_read(context.outbox.actions.reads[ended].id, Slice::copy_of(Bytes(1)), kStart + 1s * ended);
  EXPECT_TRUE(reads(kCarol, kDave, 5s));
}

}  // namespace
}  // namespace tallyrun::multicast
