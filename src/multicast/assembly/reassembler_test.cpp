#include "multicast/assembly/reassembler.h"

#include "base/known_issue.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kBlockBytes = 1 << 20;
constexpr std::size_t kChunkBytes = 1024;

// Its memory, with the allowance, holds one block and most of another.
class SmallReassembler : public testing::Test {
 protected:
  SmallReassembler() {
    context.allowance_left = [this] {
      const std::size_t share = context.memory_for_receiving();
      return kBlockBytes - (std::max(reassembler.memory(), share) - share);
    };
    reassembler.on_group(now);
    for (const MemberId origin : {kBob, kCarol}) reassembler.on_claim(origin, origin, kBlockBytes, now);
  }

  // As the requester would: from the first gap on, as far as there is room.
  void fetch(MemberId origin, Offset until) {
    const Inflow& inflow = reassembler.stream(origin).inflow;
    for (int tries = 0; tries < 2000 && inflow.gaps().first_missing() < until; ++tries) {
      const Offset offset = inflow.gaps().first_missing();
      if (offset >= reassembler.room_end(origin, now)) continue;
      reassembler.gaps(origin).change({offset, offset + kChunkBytes}, [&](Gap& gap) {
        gap = {gap.range, now, 1, origin};
      });
      const ByteView bytes = ByteView{block}.subspan(offset, std::min(kChunkBytes, kBlockBytes - offset));
      reassembler.on_chunk(origin, {Leg::kRepair, origin, offset, bytes}, now);
    }
  }

  TestContext context{4, {.self = kAnn, .memory_bytes = 3 * kBlockBytes / 2, .block_bytes_max = kBlockBytes}};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Instant now = kStart;
  const Bytes block = block_of(kBlockBytes);
};

// Or its origin would go on giving receipts for as long as others send large blocks.
TEST_F(SmallReassembler, DoesNotSayThatAStreamWaitsForItsTurnIfNobodySuppliesIt) {
  fetch(kBob, kBlockBytes / 2);
  ASSERT_TRUE(reassembler.has_gathered(kCarol, now));
  reassembler.gaps(kCarol).change({0, kChunkBytes}, [&](Gap& gap) {
    gap = {gap.range, now, 9, kCarol, now};
  });
  EXPECT_FALSE(reassembler.has_gathered(kCarol, now));
}

TEST_F(SmallReassembler, FinishesABlockAlthoughAnotherStalledJustBeforeItsEnd) {
  fetch(kBob, kBlockBytes - kChunkBytes);
  now += 2 * context.timing.liveness();
  fetch(kCarol, kBlockBytes);
  ASSERT_EQ(context.outbox.actions.candidates.size(), 1U);
  EXPECT_EQ(context.outbox.actions.candidates[0].origin, kCarol);

  reassembler.accept(kCarol, kBlockBytes, now);
  fetch(kBob, kBlockBytes);
  EXPECT_EQ(context.outbox.actions.candidates.size(), 2U);
}

// In a span of liveness its link carries half of what a wider one would have to gain of the block.
TEST_F(SmallReassembler, KeepsTheTurnWithABlockThatComesAsFastAsANarrowLinkAllows) {
  const Duration span = context.timing.liveness();
  context.report.downlink = Rate::of(kChunkBytes, span / 2);
  fetch(kBob, kBlockBytes / 2);
  for (Offset end = kBlockBytes / 2; end <= kBlockBytes; end += kChunkBytes, now += span / 2) {
    fetch(kCarol, reassembler.stream(kCarol).inflow.gaps().first_missing() + kChunkBytes);
    fetch(kBob, end);
  }
  ASSERT_FALSE(context.outbox.actions.candidates.empty());
  EXPECT_EQ(context.outbox.actions.candidates[0].origin, kBob);
  EXPECT_EQ(context.outbox.counters.bytes_dropped_for_memory, 0);
}

// Bob's block comes just fast enough to keep a turn. The test's own steps stand in for the link.
class DrippedBlock : public SmallReassembler {
 protected:
  DrippedBlock() { context.report.downlink = Rate::megabits(1000); }

  // In each span of liveness, Carol's next block comes if it finds room.
  void play(int spans) {
    for (; spans > 0; --spans) {
      for (int step = 0; step < 4; ++step, now += context.timing.liveness() / 4) {
        give(kBob, 2 * kChunkBytes);
        give(kCarol, kBlockBytes / 4);
      }
    }
  }
  Offset blocks_of(MemberId origin) const {
    return reassembler.stream(origin).inflow.accepted() / kBlockBytes;
  }

 private:
  void give(MemberId origin, std::size_t bytes) {
    const Inflow& inflow = reassembler.stream(origin).inflow;
    const Offset end = inflow.accepted() + kBlockBytes;
    reassembler.on_claim(origin, origin, end, now);
    for (; bytes > 0 && inflow.gaps().first_missing() < std::min(end, reassembler.room_end(origin, now));
         bytes -= kChunkBytes) {
      const Range range{inflow.gaps().first_missing(), inflow.gaps().first_missing() + kChunkBytes};
      reassembler.gaps(origin).change(range, [&](Gap& gap) { gap = {gap.range, now, 1, origin}; });
      const ByteView chunk = ByteView{block}.subspan(range.begin % kBlockBytes, kChunkBytes);
      reassembler.on_chunk(origin, {Leg::kRepair, origin, range.begin, chunk}, now);
    }
    if (!std::exchange(context.outbox.actions.candidates, {}).empty()) reassembler.accept(origin, end, now);
  }
};

TEST_F(DrippedBlock, LeavesMostOfTheTimeToBlocksThatEnd) {
  fetch(kBob, kChunkBytes);
  play(100);
  EXPECT_GT(blocks_of(kCarol), 25);
}

TEST_F(DrippedBlock, EndsToo) {
  fetch(kBob, kChunkBytes);
  play(1000);
  EXPECT_GT(blocks_of(kBob), 0);
}

using KnownIssueOfADrippedBlock = DrippedBlock;

TEST_F(KnownIssueOfADrippedBlock, NoOtherStreamWaitsForManySpansAtAStretch) {
  fetch(kBob, kChunkBytes);
  int pause = 0, longest = 0;
  for (int span = 0; span < 1000; ++span) {
    const Offset before = blocks_of(kCarol);
    play(1);
    pause = blocks_of(kCarol) > before ? 0 : pause + 1;
    longest = std::max(longest, pause);
  }
  ASSERT_GT(blocks_of(kCarol), 0);
  EXPECTED_TO_FAIL(EXPECT_LT(longest, 20));
}

// The node's own block has the allowance while it is being sent.
TEST_F(SmallReassembler, FetchesNothingInVainWhileNoBlockCanEnd) {
  const auto allowance_left = std::exchange(context.allowance_left, [] { return std::size_t{0}; });
  fetch(kBob, kBlockBytes);
  ASSERT_TRUE(context.outbox.actions.candidates.empty());
  EXPECT_EQ(context.outbox.counters.bytes_dropped_for_memory, 0);

  context.allowance_left = allowance_left;
  fetch(kBob, kBlockBytes);
  EXPECT_EQ(context.outbox.actions.candidates.size(), 1);
}

TEST_F(SmallReassembler, ForgetsAPartOfABlockOnlyOnceItsOriginIsSilent) {
  fetch(kBob, kBlockBytes / 2);
  reassembler.gaps(kBob).change({0, kBlockBytes}, [](Gap& gap) { gap.attempts = 100; });
  now += 2 * context.timing.settling();
  context.meet(kBob, now);
  context.peer(kBob).report.stream_end = kBlockBytes;
  reassembler.forget_hopeless(now);
  EXPECT_GT(reassembler.memory(), kBlockBytes / 2);

  reassembler.forget_hopeless(now + context.timing.liveness());
  EXPECT_EQ(reassembler.memory(), 0);
}

TEST_F(SmallReassembler, CountsBytesBehindAGapAsProgressUnlessTheyWereShedBefore) {
  Inflow inflow{kBob, 0, now};
  std::vector<Extract> candidates;
  const auto grows_by = [&](Offset offset) {
    now += 1s;
    inflow.add({Leg::kFanOut, kBob, offset, ByteView{block}.subspan(offset, kChunkBytes)}, kBob, {}, now,
               now);
    inflow.cut_blocks(kBlockBytes, candidates, now);
    return inflow.head_grew() == now;
  };
  EXPECT_TRUE(grows_by(0));
  EXPECT_TRUE(grows_by(2 * kChunkBytes));
  inflow.shed(1, 0, now);
  EXPECT_FALSE(grows_by(2 * kChunkBytes));
  EXPECT_TRUE(grows_by(3 * kChunkBytes));
}

TEST_F(SmallReassembler, KeepsToItsMemoryWhenAGapClosesBeforeManyTinyBlocks) {
  constexpr std::size_t kTinyBytes = 64, kChunks = 400;
  const Bytes tiny = block_of(kTinyBytes);
  Bytes chunk;
  while (chunk.size() < kChunkBytes) chunk.insert(chunk.end(), tiny.begin(), tiny.end());
  for (std::size_t index = 1; index <= kChunks; ++index)
    reassembler.on_chunk(kBob, {Leg::kFanOut, kBob, index % kChunks * kChunkBytes, ByteView{chunk}}, now);

  for (Offset end = kTinyBytes; end <= kChunks * kChunkBytes; end += kTinyBytes) {
    ASSERT_LE(reassembler.memory(), context.memory_for_receiving());
    ASSERT_GE(context.outbox.actions.candidates.size(), end / kTinyBytes);
    reassembler.accept(kBob, end, now);
  }
  EXPECT_EQ(reassembler.memory(), 0U);
}

TEST_F(SmallReassembler, CountsTheListOfABlocksSendersAsMemory) {
  constexpr std::uint32_t kBytes = 1000;
  const Bytes small = block_of(kBytes);
  for (Offset at = 0; at < kBytes; ++at)
    reassembler.on_chunk(at % 2 == 0 ? kCarol : kDave,
                         {Leg::kFanOut, kBob, at, ByteView{small}.subspan(at, 1)}, now);
  ASSERT_EQ(context.outbox.actions.candidates.size(), 1U);
  EXPECT_GE(reassembler.memory(), kBytes * sizeof(Source));
  reassembler.accept(kBob, kBytes, now);
  EXPECT_EQ(reassembler.memory(), 0U);
}

TEST_F(SmallReassembler, PushesOutEvenANewBlockInProgressIfItComesInCrumbs) {
  const Bytes crumbled = block_of(100'000);
  reassembler.on_chunk(kBob, {Leg::kFanOut, kBob, 0, ByteView{crumbled}.first(kLengthBytes)}, now);
  for (Offset at = kChunkBytes; at < crumbled.size(); at += 2)
    reassembler.on_chunk(kBob, {Leg::kFanOut, kBob, at, ByteView{crumbled}.subspan(at, 1)}, now);
  ASSERT_LT(reassembler.room_for_live(), 2 * kChunkBytes);
  const Bytes small = block_of(20 * kChunkBytes);
  reassembler.on_chunk(kDave, {Leg::kFanOut, kDave, 0, ByteView{small}}, now);
  EXPECT_EQ(context.outbox.actions.candidates.size(), 1U);
}

// The memory for live chunks holds three blocks, and five origins send one each.
class RivalBlocks : public testing::Test {
 protected:
  RivalBlocks() {
    context.allowance_left = [] { return std::size_t{0}; };
    reassembler.on_group(now);
  }
  void send(MemberId origin, Range range) {
    for (Offset at = range.begin; at < range.end; at += kChunkBytes)
      reassembler.on_chunk(origin, {Leg::kFanOut, origin, at, ByteView{block}.subspan(at, kChunkBytes)}, now);
  }

  TestContext context{6, {.self = kAnn, .memory_bytes = 7 * kBlockBytes, .block_bytes_max = kBlockBytes}};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Instant now = kStart;
  const Bytes block = block_of(kBlockBytes);
};

TEST_F(RivalBlocks, AreNotAllFetchedAtOnce) {
  for (std::size_t index = 1; index <= 5; ++index) send(member_at(index), {0, index * kChunkBytes});
  EXPECT_EQ(reassembler.room_end(member_at(5), now), kOffsetMax);
  EXPECT_EQ(reassembler.room_end(member_at(2), now), kBlockBytes);  // by favour
  EXPECT_EQ(reassembler.room_end(member_at(1), now), 0);
}

TEST_F(RivalBlocks, DoNotPushEachOtherOut) {
  constexpr Range kMost{0, kBlockBytes - kChunkBytes};
  for (const MemberId origin : {kBob, kCarol}) send(origin, kMost);
  now += 2 * context.timing.settling();
  for (std::size_t index = 3; index <= 5; ++index) send(member_at(index), kMost);
  for (const MemberId origin : {kBob, kCarol})
    EXPECT_GT(reassembler.stream(origin).inflow.gaps().first_missing(), kBlockBytes / 100 * 99);
}

TEST(Favour, GoesRoundAllStreamsThoughTheFirstTwoNeverEndABlock) {
  constexpr std::size_t kMembers = 6;
  TestContext context{kMembers, {.self = kAnn, .memory_bytes = kBlockBytes, .block_bytes_max = kBlockBytes}};
  Reassembler reassembler{context, context.outbox, context.conduct};
  context.allowance_left = [] { return std::size_t{0}; };
  reassembler.on_group(kStart);
  const Bytes block = block_of(kBlockBytes);
  for (std::size_t index = 1; index < kMembers; ++index) {
    reassembler.on_claim(member_at(index), member_at(index), kBlockBytes, kStart);
    reassembler.gaps(member_at(index)).change({0, kBlockBytes}, [&](Gap& gap) {
      gap = {gap.range, kStart, 1, member_at(index)};
    });
  }
  // Together they fill the memory. None has a length yet.
  for (Offset offset = kChunkBytes; offset < kBlockBytes / 4; offset += kChunkBytes) {
    const ByteView bytes = ByteView{block}.subspan(offset, kChunkBytes);
    for (const MemberId origin : reassembler.unfinished())
      reassembler.on_chunk(origin, {Leg::kRepair, origin, offset, bytes}, kStart);
  }

  std::set<MemberId> favoured;
  const Duration span = context.timing.liveness();
  for (Instant now = kStart; now < kStart + kMembers * span; now += span / 100) {
    for (const MemberId origin : reassembler.unfinished()) {
      const Offset end = reassembler.room_end(origin, now);
      ASSERT_NE(end, kOffsetMax);
      if (end > 0) favoured.insert(origin);
    }
  }
  EXPECT_EQ(favoured, reassembler.unfinished());
}

TEST(SoleSupplier, IsGivenUpIfItSendsCrumbsOrLeavesTheFirstGapOpen) {
  for (const bool leaves_gap : {false, true}) {
    TestContext context{3, kAnn};
    Reassembler reassembler{context, context.outbox, context.conduct};
    reassembler.on_group(kStart);
    reassembler.on_claim(kBob, kBob, 1'000'000, kStart);
    reassembler.gaps(kBob).change({0, 1'000'000}, [](Gap& gap) { gap.asked = kCarol; });
    reassembler.suppliers(kBob).sole().appoint(kCarol, kStart);
    const Bytes bytes(leaves_gap ? 1000 : 1, 1);
    for (int step = 0; step < 30; ++step) {
      const Offset offset = (step + (leaves_gap ? 1 : 0)) * bytes.size();
      reassembler.on_chunk(kCarol, Chunk{Leg::kRepair, kBob, offset, bytes}, kStart + step * 100ms);
    }
    EXPECT_FALSE(
        reassembler.suppliers(kBob).sole().member(context.timing, kStart + 2s + context.timing.liveness()))
        << leaves_gap;
  }
}

}  // namespace
}  // namespace tallyrun::multicast
