#include <gmock/gmock.h>

#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// A stream that is never trimmed has a few blocks in every segment of one that is.
class Compaction : public ArchiveFixture {
 protected:
  void SetUp() override {
    reopen();
    for (int round = 0; round < 20; ++round) {
      save(peer, 10);
      save(departed, 1);
    }
    archive->trim(kPeer, peer.tips.back());
    ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
    used_before = used();
  }

  std::uint64_t used() const { return archive->usage(Store::kReplicas).used_bytes; }
  void leave_free(std::uint64_t bytes) { disk.set_capacity(disk.used_bytes() + bytes); }
  void compact(int rounds) {
    for (; rounds > 0; --rounds) {
      archive->compact(1000).IgnoreError();
      sync_and_tidy(*archive, Store::kReplicas).IgnoreError();
    }
  }

  TestStream departed{member_at(7)};
  std::uint64_t used_before = 0;
};

TEST_F(Compaction, CopiesNothingWhileTheDiskHasRoom) {
  compact(50);
  EXPECT_EQ(used(), used_before);
}

TEST_F(Compaction, LetsATrimmedStreamsRoomBeUsedAgain) {
  ASSERT_GT(used_before, 5 * departed.bytes.size());
  leave_free(2000);
  for (std::uint64_t room_won = 0; room_won < used_before / 2; room_won += 1000) {
    compact(2);
    ASSERT_GE(archive->usage(Store::kReplicas).free_bytes, 2000);
    leave_free(archive->usage(Store::kReplicas).free_bytes - 1000);  // somebody else takes it
  }
  EXPECT_LE(used(), used_before / 2);
  lose_power();
  expect_whole(departed);
}

TEST_F(Compaction, LosesNothingWhereverPowerFails) {
  for (int changes = 0; changes < 60; ++changes) {
    leave_free(2000);
    disk.die_after(changes);
    compact(1);
    archive.reset();
    disk.lose_power();
    disk.set_capacity(1 << 30);
    reopen();
    expect_whole(departed);
  }
  EXPECT_LT(used(), used_before / 2);
}

using FullDiskWithIndexFiles = ArchiveFixture;

TEST_F(FullDiskWithIndexFiles, UpkeepRestsUntilThereIsRoomToCopyASegment) {
  settings.roots_max = 4;
  settings.segment_bytes = 64 << 10;
  reopen();
  TestStream kept{member_at(7)};
  for (int round = 0; round < 60; ++round) {
    ASSERT_OK(archive->append(peer.grow(1, 6000)));
    ASSERT_OK(archive->append(kept.grow(1, 3000)));
  }
  archive->trim(kPeer, peer.tips.back());
  ASSERT_OK(archive->sync(Store::kReplicas));
  const auto comes_to_rest = [&](std::uint64_t free_bytes) {
    disk.set_capacity(disk.used_bytes() + free_bytes);
    for (int step = 0; step < 1000; ++step) {
      const bool has_copied = archive->compact(1 << 20).value_or(false);
      if (!archive->tidy(Store::kReplicas).value_or(false) && !has_copied) return true;
    }
    return false;
  };
  EXPECT_TRUE(comes_to_rest(8000));
  const std::uint64_t used_before = disk.used_bytes();
  EXPECT_TRUE(comes_to_rest(40'000));
  EXPECT_LT(disk.used_bytes(), used_before - 30'000);
  expect_whole(kept);
}

using MostlyPinned = ArchiveFixture;

TEST_F(MostlyPinned, GivesBackTheRestOnceTheDiskFills) {
  TestStream kept{member_at(7)};
  reopen();
  for (int round = 0; round < 100; ++round) {
    save(kept, 2);
    save(peer, 1);
  }
  archive->trim(kPeer, peer.tips.back());
  archive->set_pinned({member_at(7)});
  ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  const std::uint64_t used_before = archive->usage(Store::kReplicas).used_bytes;
  for (int round = 0; round < 100; ++round) {
    disk.set_capacity(disk.used_bytes() + used_before / 10);
    archive->compact(used_before / 20).IgnoreError();
    ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  }
  EXPECT_LT(archive->usage(Store::kReplicas).used_bytes, used_before * 4 / 5);
  EXPECT_FALSE(archive->compact(used_before).value());
  lose_power();
  expect_whole(kept);
}

// As beside a stopped consumer: one small stream is kept, and a large one is trimmed after a while.
class PinnedStream : public ArchiveFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    settings.roots_max = GetParam();
    reopen();
  }
  void take_turn() {
    constexpr std::size_t kRetained = 40;
    ASSERT_OK(archive->append(peer.grow(1, 20'000)));
    save(kept, 1);
    archive->trim(kPeer, peer.tips[std::max(peer.blocks.size(), kRetained) - kRetained]);
    archive->set_pinned({kept.origin});
  }
  // As the node's upkeep does.
  void keep_up() {
    archive->sync(Store::kReplicas).IgnoreError();
    for (bool has_worked = true; has_worked;) {
      has_worked = archive->compact(1000).value_or(false);
      has_worked |= archive->tidy(Store::kReplicas).value_or(false);
    }
  }
  void expect_little_waste() {
    EXPECT_LT(disk.used_bytes(), (archive->extent(kPeer).bytes() + kept.bytes.size()) * 5 / 4);
  }

  TestStream kept{member_at(7)};
};
// With index files, and without.
INSTANTIATE_TEST_SUITE_P(Roots, PinnedStream, testing::Values(8, 256));

TEST_P(PinnedStream, HoldsNoOtherStreamsBytesAndIsCopiedOnce) {
  std::map<std::string, std::uint64_t> sizes;  // of all segments that there ever were
  for (int turn = 0; turn < 400; ++turn) {
    take_turn();
    keep_up();
    for (const auto& [path, size] : segments("replicas")) sizes[path] = size;
  }
  expect_little_waste();
  std::uint64_t written = 0;
  for (const auto& [path, size] : sizes) written += size;
  EXPECT_LT(written, peer.bytes.size() + 3 * kept.bytes.size());  // headers and tables take half of the third
  lose_power();
  expect_whole(kept);
  expect_whole(peer);
}

TEST_P(PinnedStream, LosesNothingAndBringsNothingBackThroughCutsAndPowerLosses) {
  for (int turn = 0; turn < 400; ++turn) {
    take_turn();
    if (turn % 97 == 96) {
      kept.rewind(kept.blocks.size() - 50);
      ASSERT_OK(archive->cut(kept.origin, kept.tips.back()));
    }
    if (turn % 7 == 0) disk.die_after(turn / 7);
    keep_up();
    if (turn % 7 != 0) continue;
    archive.reset();
    disk.lose_power();
    reopen();
    expect_whole(kept);
  }
  take_turn();
  keep_up();
  expect_little_waste();
}

using RefilledLog = ArchiveFixture;

TEST_F(RefilledLog, FreesItsOldBlocksThoughNewOnesLieBetweenThem) {
  constexpr std::uint64_t kLost = 200, kStep = 8;
  while (own.blocks.size() < kLost) own.grow();
  ASSERT_OK(archive->skip(own.tips.back()));
  for (std::uint64_t end = kLost; end > 0; end -= kStep) {
    save(own, 1);
    const Range step = own.range(end - kStep + 1, end);
    ASSERT_OK(archive->mend(kSelf, step.begin, own.slice(step)));
  }
  const std::uint64_t whole = archive->usage(Store::kOrigin).used_bytes;
  archive->trim(kSelf, own.tips[kLost]);
  disk.set_capacity(disk.used_bytes() + 5000);
  while (sync_and_tidy(*archive, Store::kOrigin).ok() &&
         archive->compact(1000, Store::kOrigin).value_or(false))
    continue;
  EXPECT_LT(archive->usage(Store::kOrigin).used_bytes, whole * 7 / 8);
  lose_power();
  expect_whole(own);
}

}  // namespace
}  // namespace tallyrun::store
