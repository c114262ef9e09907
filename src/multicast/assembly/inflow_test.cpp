#include "multicast/assembly/inflow.h"

#include "base/random.h"
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kBlockBytesMax = 1000;

// Ann's stream of three blocks, which end at 100, 400 and 450.
class Reassembly : public testing::Test {
 protected:
  Reassembly() {
    for (const std::uint32_t size : {100, 300, 50}) Writer{truth}.bytes(block_of(size));
  }

  Inflow::Taken give(const Bytes& stream, Range range, MemberId from, Leg leg = Leg::kFanOut) {
    const Chunk chunk{leg, kAnn, range.begin, ByteView{stream}.subspan(range.begin, range.size())};
    const Inflow::Taken taken = inflow.add(chunk, from, room, kStart, kStart);
    inflow.cut_blocks(kBlockBytesMax, candidates, kStart);
    return taken;
  }
  void ask(MemberId holder, Range range) {
    inflow.extend(range.end, kStart, kStart);
    inflow.gaps().change(range, [&](Gap& gap) { gap = {gap.range, kStart, 1, holder}; });
  }
  void reject() {
    inflow.reject(kStart);
    candidates.clear();
  }
  std::vector<MemberId> liars_after_accepting(Offset end) {
    Inflow::Verdict verdict;
    EXPECT_TRUE(inflow.accept(end, verdict, kStart));
    std::vector<MemberId> liars;
    for (const Source& source : verdict.wrong)
      (source.assurance != Assurance::kNone ? liars : passers).push_back(source.from);
    return liars;
  }
  Bytes truth_with_length(std::uint32_t length) const {
    Bytes stream = truth;
    std::memcpy(stream.data(), &length, sizeof length);
    return stream;
  }

  Bytes truth;
  Inflow inflow{kAnn, 0, kStart};
  Inflow::Room room;
  std::vector<Extract> candidates;
  std::vector<MemberId> passers;  // of false bytes that they did not vouch for
};

TEST_F(Reassembly, CutsTheSameBlocksFromPiecesInAnyOrderWithAnyOverlap) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    inflow = {kAnn, 0, kStart};
    candidates.clear();
    std::size_t taken = 0;
    while (inflow.gaps().first_missing() < truth.size()) {
      const Offset begin = random.below(truth.size());
      taken += give(truth, {begin, std::min<Offset>(truth.size(), begin + 1 + random.below(60))}, kBob).bytes;
    }
    Bytes stream;
    for (const Extract& block : candidates) {
      ASSERT_EQ(block.offset, stream.size());
      Writer{stream}.bytes(block.bytes.view());
    }
    ASSERT_EQ(candidates.size(), 3);
    ASSERT_EQ(stream, truth);
    ASSERT_EQ(taken, truth.size());
    ASSERT_TRUE(liars_after_accepting(450).empty());
    ASSERT_EQ(inflow.memory(), 0);
  }
}

TEST_F(Reassembly, OffersAnImpossibleLengthAloneAndCutsNothingBehindIt) {
  for (const std::uint32_t length : {0U, 31U, 1001U, UINT32_MAX}) {
    inflow = {kAnn, 0, kStart};
    candidates.clear();
    give(truth_with_length(length), {0, 450}, kBob);
    ASSERT_EQ(candidates.size(), 1);
    EXPECT_EQ(candidates[0].bytes.size(), 4);

    reject();
    give(truth, {0, 4}, kAnn);
    EXPECT_EQ(candidates.size(), 3);
    EXPECT_EQ(liars_after_accepting(450), std::vector{kBob});
  }
}

TEST_F(Reassembly, StopsWaitingForALengthThatTheOriginContradicts) {
  give(truth_with_length(900), {0, 450}, kBob);
  ASSERT_TRUE(candidates.empty());
  inflow.on_origin_claim(450, 1s, kStart);
  inflow.cut_blocks(kBlockBytesMax, candidates, kStart);
  ASSERT_EQ(candidates.size(), 1);
  EXPECT_EQ(candidates[0].bytes.size(), 4);
}

TEST_F(Reassembly, NamesWhoAlteredABlockAndNobodyElse) {
  Bytes altered = truth;
  altered[50] ^= 1;
  give(altered, {0, 40}, kBob);
  give(altered, {40, 60}, kCarol);
  give(altered, {60, 100}, kDave);
  reject();
  give(truth, {0, 100}, kAnn);
  EXPECT_EQ(liars_after_accepting(100), std::vector{kCarol});
}

TEST_F(Reassembly, TakesARejectedBlockOnlyFromWhoWasAskedToVouchForIt) {
  give(truth, {0, 100}, kBob);
  reject();
  ask(kCarol, {0, 100});
  EXPECT_EQ(give(truth, {0, 100}, kBob, Leg::kRepair).bytes, 0);
  EXPECT_EQ(give(truth, {0, 100}, kCarol, Leg::kUnverifiedRepair).bytes, 0);
  EXPECT_EQ(give(truth, {0, 100}, kCarol, Leg::kRepair).bytes, 100);
}

TEST_F(Reassembly, TakesAnUnverifiedRepairOnlyWhenItWasAskedForAndTellsItsSenderFromALiar) {
  Bytes altered = truth;
  altered[50] ^= 1;
  EXPECT_EQ(give(altered, {0, 100}, kBob, Leg::kUnverifiedRepair).bytes, 0);
  ask(kBob, {0, 100});
  EXPECT_EQ(give(altered, {0, 100}, kBob, Leg::kUnverifiedRepair).bytes, 100);
  reject();
  give(truth, {0, 100}, kAnn);
  EXPECT_TRUE(liars_after_accepting(100).empty());
  EXPECT_EQ(passers, std::vector{kBob});
}

TEST_F(Reassembly, TakesARepairOnlyFromWhoWasAskedForIt) {
  ask(kBob, {0, 100});
  for (const Leg leg : {Leg::kRepair, Leg::kUnverifiedRepair}) {
    const Inflow::Taken taken = give(truth, {0, 450}, kCarol, leg);
    EXPECT_EQ(taken.bytes, 0);
    EXPECT_TRUE(taken.unasked);
  }
  EXPECT_EQ(give(truth, {0, 450}, kBob, Leg::kRepair).bytes, 100);
  EXPECT_EQ(inflow.gaps().known_end(), 100);
}

TEST_F(Reassembly, KeepsTheLastRoomForWhatItAskedFor) {
  room.for_unasked = 0;
  ask(kBob, {0, 100});
  const Inflow::Taken taken = give(truth, {0, 450}, kBob);
  EXPECT_EQ(taken.bytes, 100);
  EXPECT_EQ(taken.bytes_without_room, 350);
  EXPECT_EQ(inflow.gaps().first().range, (Range{100, 450}));
}

TEST_F(Reassembly, ShedsWhatLiesBehindTheBlockInProgressAndStillKnowsOfIt) {
  give(truth, {0, 50}, kBob);
  const std::size_t memory = inflow.memory();
  give(truth, {200, 450}, kBob);
  inflow.shed(SIZE_MAX, inflow.head_end(), kStart);
  EXPECT_EQ(inflow.memory(), memory);
  EXPECT_EQ(inflow.gaps().known_end(), 450);
}

TEST_F(Reassembly, ForgetsWhatLiesBeyondTheOriginsWordOnceThatHadTimeToCatchUp) {
  give(truth, {0, 100}, kBob);
  give(truth, {400, 450}, kBob);
  inflow.on_origin_claim(200, 1s, kStart + 999ms);
  EXPECT_EQ(inflow.gaps().known_end(), 450);
  inflow.on_origin_claim(200, 1s, kStart + 1s);
  EXPECT_EQ(inflow.gaps().known_end(), 200);
}

TEST_F(Reassembly, ShowsWhatItHoldsOfARangeInOrder) {
  give(truth, {0, 150}, kBob);
  give(truth, {300, 350}, kBob);
  std::vector<Range> held;
  inflow.for_each_held({90, 320}, [&](Offset at, const Slice& bytes) {
    held.push_back({at, at + bytes.size()});
    return true;
  });
  EXPECT_EQ(held, (std::vector<Range>{{90, 100}, {100, 150}, {300, 320}}));
}

}  // namespace
}  // namespace tallyrun::multicast
