#include <gmock/gmock.h>

#include "store/audit.h"
#include "store/entry.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Damaged : public ArchiveFixture {
 protected:
  void mend_all() {
    for (const Damage& damage : archive->damage()) {
      const TestStream& stream = damage.origin == kSelf ? own : peer;
      ASSERT_OK(archive->mend(damage.origin, damage.range.begin, stream.slice(damage.range)));
    }
  }

  // Whatever happened to the disk since `save`, nothing is lost in silence, and all can be mended.
  void expect_noticed_and_mendable() {
    reopen();
    ASSERT_EQ(archive->extent(kSelf).durable, own.tips.back());
    ASSERT_EQ(as_text(archive->get("state").value()), "new");
    mend_all();
    expect_whole(own);
    archive.reset();
  }

  std::shared_ptr<const MemoryFileSystem::Image> save_a_little() {
    save(own, 11);
    EXPECT_TRUE(archive->put("state", as_bytes("old")).ok() && archive->put("state", as_bytes("new")).ok());
    archive.reset();
    return disk.snapshot();
  }

  std::vector<std::string> problems(const ledger::SigningKey& origin_key,
                                    const ledger::SigningKey& producer_key) {
    archive.reset();
    const ledger::Member member{
        kSelf, "oslo", "", 1, {origin_key.public_key()}, {{.key = producer_key.public_key()}}};
    return audit(disk, "origin", {.network = kNetwork, .members = {member}}).value().problems;
  }
};

TEST_F(Damaged, AFlipInAnyByteOfAnyFileIsNoticed) {
  const auto image = save_a_little();
  for (const auto& file : disk.files()) {
    for (std::uint64_t byte = 0; byte < file.size && !HasFailure(); ++byte) {
      SCOPED_TRACE(file.path + " at " + std::to_string(byte));
      disk.restore(*image);
      disk.flip_bit(file.path, 8 * byte + byte % 8);
      expect_noticed_and_mendable();
    }
  }
}

TEST_F(Damaged, AnyFileTruncatedAnywhereOrMissingIsNoticed) {
  const auto image = save_a_little();
  for (const auto& file : disk.files()) {
    for (std::uint64_t size = 0; size <= file.size && !HasFailure(); ++size) {
      SCOPED_TRACE(file.path + " at " + std::to_string(size));
      disk.restore(*image);
      size == file.size ? disk.lose_file(file.path) : disk.truncate_file(file.path, size);
      expect_noticed_and_mendable();
    }
  }
}

TEST_F(Damaged, TheLastSavedBlockIsNotTakenForATornTailAfterAPowerLoss) {
  save(own, 3);
  archive.reset();
  disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced);
  disk.flip_bit(segments("origin").back().path, 8 * segments("origin").back().size - 1);
  reopen();
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kSelf, own.range(3, 3)}));
  EXPECT_EQ(archive->opening().origin.torn_bytes, 0);
}

TEST_F(Damaged, TheLastSavedBlockIsNotTakenForATornTailIfACopyOfTheManifestIsSpoiledToo) {
  save(own, 3);
  archive.reset();
  disk.flip_bit(segments("origin").back().path, 8 * segments("origin").back().size - 1);
  const auto image = disk.snapshot();
  for (const std::string copy : {"0", "1", "2"}) {
    archive.reset();
    disk.restore(*image);
    disk.flip_bit("origin/manifest." + copy, 170);
    reopen();
    EXPECT_THAT(archive->damage(), ElementsAre(Damage{kSelf, own.range(3, 3)})) << copy;
  }
}

TEST_F(Damaged, ATableThatSpoilsWhileTheStoreIsOpenCostsNoBlock) {
  save(peer, 3);
  reopen();  // which gives the segment its table
  const auto segment = segments("replicas").back();
  disk.flip_bit(segment.path, 8 * (segment.size - sizeof(Entry)));
  expect_whole(peer);
  EXPECT_THAT(archive->damage(), ElementsAre());
}

TEST_F(Damaged, IsFoundBehindAStreamThatGrowsFasterThanItIsScrubbed) {
  TestStream later{MemberId{2}};
  save(later, 1);
  disk.flip_bit(segments("replicas").front().path, 8 * 100);
  for (int round = 0; round < 20; ++round) {
    save(peer, 3);
    archive->scrub(Store::kReplicas, 1);
  }
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{MemberId{2}, later.range(1, 1)}));
}

// The disk gives wrong bytes for the first block, until the bit is flipped back.
class DamagedForAWhile : public Damaged {
 protected:
  void SetUp() override {
    Damaged::SetUp();
    save(peer, 3);
    flip();
    ASSERT_TRUE(absl::IsDataLoss(archive->read_block(kPeer, 1).status()));
  }
  void flip() { disk.flip_bit(segments("replicas").front().path, 8 * 100); }
  void scrub(int rounds) {
    for (; rounds > 0; --rounds) scrub_both(*archive, 1000);
  }
};

TEST_F(DamagedForAWhile, IsFoundAgainWithoutARestart) {
  scrub(20);
  flip();
  scrub(20);
  expect_whole(peer);
}

TEST_F(DamagedForAWhile, IsFoundAgainThoughItsSegmentWasFinishedMeanwhile) {
  save(peer, 30);
  flip();
  reopen();
  expect_whole(peer);
}

TEST_F(DamagedForAWhile, IsFoundAgainThoughTheStoreWasOpenedMeanwhile) {
  reopen();
  flip();
  reopen();
  expect_whole(peer);
}

TEST_F(DamagedForAWhile, DoesNotComeBackOnceItIsCutOff) {
  TestStream other{MemberId{2}};
  save(other, 1);  // which keeps the segment
  ASSERT_OK(archive->cut(kPeer, {}));
  peer.rewind(0);
  save(peer, 3);
  flip();
  disk.flip_bit(segments("replicas").back().path, 8 * 100);
  scrub(20);
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(1, 1)}));
}

TEST_F(Damaged, ASegmentThatWasAwayIsFoundAgain) {
  save(peer, 30);
  const std::string path = segments("replicas").front().path;
  ASSERT_OK(disk.rename(path, path + ".away"));
  ASSERT_TRUE(absl::IsDataLoss(archive->read_block(kPeer, 1).status()));
  ASSERT_OK(disk.rename(path + ".away", path));
  for (int round = 0; round < 20; ++round) scrub_both(*archive, 1000);
  expect_whole(peer);
}

TEST_F(Damaged, ASegmentThatWasAwayBringsBackNothingThatWasCutOff) {
  save(peer, 3);
  const std::string path = segments("replicas").front().path;
  archive.reset();
  ASSERT_OK(disk.rename(path, path + ".away"));
  reopen();
  for (int cuts = 0; cuts < 2; ++cuts) {
    ASSERT_OK(archive->cut(kPeer, {}));
    peer.rewind(0);
    save(peer, 3);
  }
  archive.reset();
  disk.flip_bit(segments("replicas").front().path, 8 * 100);
  ASSERT_OK(disk.rename(path + ".away", path));
  reopen();
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(1, 1)}));
}

// The segment is away while another block takes the place of its last, which is then damaged.
class AwayWithAnUnsyncedBlock : public Damaged {
 protected:
  void expect_it_not_to_stand_in(std::uint64_t synced_blocks) {
    save(own, synced_blocks);
    ASSERT_OK(archive->append(own.grow()));
    const std::string path = segments("origin").front().path;
    archive.reset();
    ASSERT_OK(disk.rename(path, path + ".away"));
    reopen();
    own.rewind(synced_blocks);
    save(own, 2);
    archive.reset();
    disk.flip_bit(segments("origin").front().path, 8 * 100);
    ASSERT_OK(disk.rename(path + ".away", path));
    reopen();
    EXPECT_THAT(archive->damage(),
                ElementsAre(Damage{kSelf, own.range(synced_blocks + 1, synced_blocks + 1)}));
    mend_all();
    expect_whole(own);
  }
};

TEST_F(AwayWithAnUnsyncedBlock, BringsBackOnlyWhatWasSynced) { expect_it_not_to_stand_in(2); }
TEST_F(AwayWithAnUnsyncedBlock, BringsBackNothingIfNothingWasSynced) { expect_it_not_to_stand_in(0); }

TEST_F(Damaged, ATornTailIsCutAndIsNoDamage) {
  save(own, 3);
  const std::uint64_t synced = segments("origin").back().size;
  ASSERT_OK(archive->append(own.grow()));
  disk.truncate_file(segments("origin").back().path, synced + 200);
  reopen();
  EXPECT_EQ(archive->opening().origin.torn_bytes, 200);
  EXPECT_EQ(archive->extent(kSelf).end, own.tips[3]);
  EXPECT_THAT(archive->damage(), ElementsAre());
}

TEST_F(Damaged, ABlockBehindATornOneNeverStandsInForItsSuccessor) {
  TestStream other{MemberId{2}};
  for (TestStream* stream : {&peer, &peer, &other}) ASSERT_OK(archive->append(stream->grow()));
  disk.flip_bit(segments("replicas")[0].path, 8 * 100);
  reopen();
  peer.rewind(0);
  save(peer, 2);

  // Without its table, the old segment is searched again.
  disk.flip_bit(segments("replicas")[0].path, 8 * segments("replicas")[0].size - 1);
  disk.lose_file(segments("replicas")[1].path);
  reopen();
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(1, 2)}));
}

TEST_F(Damaged, ReadsStopShortOfAFlipThatCameWhileRunning) {
  save(peer, 30);
  disk.flip_bit(segments("replicas").front().path, 8 * 800);
  EXPECT_EQ(archive->read_bytes(kPeer, peer.range(1, 30))->size(), peer.tips[1].offset);
  EXPECT_TRUE(absl::IsDataLoss(archive->read_block(kPeer, 2).status()));
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(2, 2)}));
  ASSERT_OK(archive->read_block(kPeer, 3));
}

TEST_F(Damaged, ScrubbingFindsWhatNobodyReads) {
  save(own, 30);
  save(peer, 30);
  disk.flip_bit(segments("origin")[0].path, 8 * 800);
  disk.lose_file(segments("replicas")[1].path);
  for (int step = 0; step < 20; ++step) scrub_both(*archive, 1000);
  EXPECT_EQ(archive->damage().size(), 2);
  mend_all();
  expect_whole(own);
  expect_whole(peer);
}

TEST_F(Damaged, ScrubbingGoesOnWhereItWasBeforeARestart) {
  settings.check_at_open_bytes = 0;
  save(peer, 30);
  disk.flip_bit(segments("replicas")[2].path, 8 * 800);
  for (int step = 0; step < 20 && archive->damage().empty(); ++step) {
    reopen();
    archive->scrub(Store::kReplicas, 1000);
  }
  EXPECT_EQ(archive->damage().size(), 1);
}

TEST_F(Damaged, ScrubbingFindsItAnywhereInALargeBlock) {
  constexpr std::size_t kBytes = 5 << 19;
  own.grow(1, kBytes);
  ASSERT_OK(archive->append(own.blocks));
  ASSERT_OK(archive->sync(Store::kOrigin));
  for (const std::size_t byte : {std::size_t{1000}, kBytes / 2, kBytes - 1}) {
    scrub_both(*archive, SIZE_MAX);
    EXPECT_EQ(archive->damage().size(), 0);
    disk.flip_bit(segments("origin").back().path, 8 * byte);
    for (int round = 0; round < 2; ++round) scrub_both(*archive, SIZE_MAX);
    EXPECT_EQ(archive->damage().size(), 1);
    mend_all();
  }
}

TEST_F(Damaged, ALargeHoleIsMendedBackwardsInPieces) {
  save(own, 30);
  for (const auto& segment : segments("origin")) disk.lose_file(segment.path);
  reopen();
  for (int piece = 0; piece < 30 && !archive->damage().empty(); ++piece) {
    const Offset end = archive->damage().front().range.end;
    const Range range{end - std::min<Offset>(end, 1500), end};
    ASSERT_OK(archive->mend(kSelf, range.begin, own.slice(range)));
  }
  expect_whole(own);
}

TEST_F(Damaged, AnotherSignedHistoryMendsNothing) {
  save(own, 3);
  disk.lose_file(segments("origin").back().path);
  reopen();
  own.rewind(2);
  own.grow();
  EXPECT_TRUE(absl::IsInvalidArgument(archive->mend(kSelf, 0, own.slice(own.range(1, 3)))));
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kSelf, own.range(1, 3)}));
}

TEST_F(Damaged, ARecordWithBothCopiesSpoiledIsReportedAsLost) {
  save_a_little();
  for (const char* path : {"origin/record-state.0", "origin/record-state.1"}) disk.flip_bit(path, 170);
  reopen();
  EXPECT_TRUE(absl::IsDataLoss(archive->get("state").status()));
}

TEST_F(Damaged, ARecordWithOneCopySpoiledAndTheOtherGoneIsReportedAsLost) {
  save_a_little();
  archive.reset();
  const auto image = disk.snapshot();
  for (const auto& [spoiled, gone] : {std::pair{"0", "1"}, {"1", "0"}}) {
    archive.reset();
    disk.restore(*image);
    disk.flip_bit(std::string{"origin/record-state."} + spoiled, 170);
    disk.lose_file(std::string{"origin/record-state."} + gone);
    reopen();
    EXPECT_TRUE(absl::IsDataLoss(archive->get("state").status())) << spoiled;
  }
}

TEST_F(Damaged, AnOriginLogWithoutItsManifestIsSetAsideAndNotRemoved) {
  save_a_little();
  for (const char* copy : {"0", "1", "2"}) disk.lose_file(std::string{"origin/manifest."} + copy);
  const std::uint64_t used = disk.used_bytes();
  reopen();
  EXPECT_TRUE(archive->opening().origin.empty);
  EXPECT_THAT(archive->opening().origin.warnings, ElementsAre(HasSubstr("lost its manifest")));
  EXPECT_GE(disk.used_bytes(), used);
}

TEST_F(Damaged, ALogThatWasSetAsideWholeIsToldAtEachStartButFailsNoAudit) {
  save(own, 1);
  ASSERT_OK(archive->set_aside({}));
  EXPECT_THAT(problems(own.key, own.key), ElementsAre());
  reopen();
  EXPECT_THAT(archive->opening().origin.warnings, ElementsAre(HasSubstr("`tallyrun resubmit origin`")));
}

TEST_F(Damaged, AnAuditNamesDamageAndFalseSignatures) {
  save(own, 1);
  EXPECT_THAT(problems(own.key, own.key), ElementsAre());
  EXPECT_THAT(problems(peer.key, own.key), ElementsAre(HasSubstr("block 1 is not signed by its origin")));
  EXPECT_THAT(problems(own.key, peer.key),
              ElementsAre(HasSubstr("batch 1 is not"), HasSubstr("batch 2 is not")));
  reopen();
  save(own, 30);
  disk.flip_bit(segments("origin")[1].path, 8 * 800);
  EXPECT_THAT(problems(own.key, own.key), ElementsAre(HasSubstr("are damaged or missing")));
}

}  // namespace
}  // namespace tallyrun::store
