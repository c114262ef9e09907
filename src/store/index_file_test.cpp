// Index files say nothing that the segments do not, so nothing that befalls them may cost a block.
#include <gmock/gmock.h>

#include "store/audit.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Indexed : public ArchiveFixture {
 protected:
  void SetUp() override {
    settings.segment_bytes = 16;  // two blocks
    settings.roots_max = 4;
    settings.check_at_open_bytes = 0;
    reopen();
    grow(20);
    ASSERT_GE(indexes().size(), 10);
  }

  void grow(int rounds) {
    for (; rounds > 0; --rounds) {
      save(peer, 1);
      save(other, 1);
      ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
    }
  }

  std::vector<MemoryFileSystem::Listing> indexes() const {
    std::vector<MemoryFileSystem::Listing> found = disk.files();
    std::erase_if(found, [](const auto& file) { return !file.path.ends_with(".index"); });
    return found;
  }

  void go_back_to(const MemoryFileSystem::Image& image) {
    archive.reset();
    disk.restore(image);
    reopen();
  }

  void expect_both_whole() {
    expect_whole(peer);
    expect_whole(other);
    EXPECT_THAT(archive->unreadable(), IsEmpty());
  }

  // Of each write, sync and change of a name that `work` makes from this image on.
  void lose_power_at_every_step(const MemoryFileSystem::Image& image, absl::FunctionRef<void()> prepare,
                                absl::FunctionRef<void()> work) {
    using Loss = MemoryFileSystem::Loss;
    bool has_died = true;
    for (std::uint64_t changes = 0; has_died && !HasFailure(); ++changes) {
      for (const Loss loss : {Loss::kAllUnsynced, Loss::kRandom, Loss::kRandom}) {
        SCOPED_TRACE(changes);
        archive.reset();
        disk.restore(image);
        prepare();
        disk.die_after(changes);
        work();
        has_died = disk.dead();
        archive.reset();
        disk.lose_power(loss);
        reopen();
        expect_both_whole();
      }
    }
  }

  TestStream other{MemberId{2}};
};

TEST_F(Indexed, LosesNothingWhereverPowerFailsWhileItFoldsUnfoldsAndRemoves) {
  save(peer, 12);
  const auto trim = [&] {
    reopen();
    archive->trim(kPeer, peer.tips[27]);
    archive->trim(other.origin, other.tips[9]);
  };
  lose_power_at_every_step(*disk.snapshot(), trim, [&] {
    while (archive->tidy(Store::kReplicas).value_or(false)) continue;
  });
}

TEST_F(Indexed, LosesNothingWhereverPowerFailsInAStartWithoutIndexFiles) {
  for (const auto& index : indexes()) disk.lose_file(index.path);
  lose_power_at_every_step(
      *disk.snapshot(), [] {}, [&] { Archive::open(disk, settings).IgnoreError(); });
}

TEST_F(Indexed, HasNoIndexFileThatOutlivesATrim) {
  for (int round = 0; round < 10; ++round) {
    save(peer, 1);
    save(other, 1);
  }
  archive->trim(kPeer, peer.tips[29]);
  const std::size_t before = indexes().size();
  ASSERT_TRUE(archive->tidy(Store::kReplicas).value());
  ASSERT_EQ(indexes().size(), before + 1);
  reopen();
  expect_both_whole();
}

TEST_F(Indexed, DoesWithoutAnyIndexFileThatSpoilsWhileItRunsOrRests) {
  const auto image = disk.snapshot();
  for (const auto& [path, size] : indexes()) {
    for (std::uint64_t byte = 0; byte < size && !HasFailure(); byte += 13) {
      SCOPED_TRACE(path + " at " + std::to_string(byte));
      go_back_to(*image);
      if (byte % 4 == 0) disk.flip_bit(path, 8 * byte);
      if (byte % 4 == 1) disk.truncate_file(path, byte);
      if (byte % 4 == 2) disk.spoil_sector(path, byte);
      if (byte % 4 == 3) disk.lose_file(path);
      if (byte % 8 < 4) reopen();
      expect_both_whole();
    }
  }
}

TEST_F(Indexed, SearchesAtOnceASegmentThatHasLostBothItsIndexFileAndItsTable) {
  for (const auto& index : indexes()) disk.lose_file(index.path);
  disk.truncate_file(segments("replicas")[0].path, segments("replicas")[0].size - 1);
  expect_both_whole();
}

TEST_F(Indexed, ReadsNothingBehindACutThatLiesWithinAPageBelowAPage) {
  // The cut takes so little of its index file that this is not unfolded.
  for (int round = 0; round < 8; ++round) {
    for (int block = 0; block < 3; ++block) ASSERT_OK(archive->append(peer.grow(0)));
    ASSERT_OK(archive->append(other.grow(1, 30'000)));
  }
  ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  peer.rewind(peer.blocks.size() - 16);
  ASSERT_OK(archive->cut(kPeer, peer.tips.back()));
  grow(60);
  expect_both_whole();
}

TEST_F(Indexed, BringsBackNothingThatWasCutOff) {
  const auto before_the_cut = contents();
  ASSERT_OK(archive->cut(kPeer, peer.tips[5]));
  peer.rewind(5);
  save(peer, 2);
  // As if no index file had been removed since, and the blocks that took the others' places were lost.
  archive.reset();
  for (const auto& [path, bytes] : before_the_cut) {
    if (!path.ends_with(".index")) continue;
    ASSERT_OK(disk.open(path, Access::kWrite).value()->write(0, bytes));
  }
  disk.lose_file(segments("replicas").back().path);
  reopen();
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(6, 7)}));
}

TEST_F(Indexed, BringsBackNothingThatWasCutOffWhenItHasOnlyTheTablesToGoBy) {
  ASSERT_OK(archive->cut(kPeer, peer.tips[17]));
  peer.rewind(17);
  save(peer, 2);
  const std::string successors = segments("replicas").back().path;
  grow(60);
  for (const auto& index : indexes()) disk.lose_file(index.path);
  disk.lose_file(successors);
  EXPECT_TRUE(absl::IsDataLoss(archive->read_block(kPeer, 18).status()));
  EXPECT_THAT(archive->damage(), ElementsAre(Damage{kPeer, peer.range(18, 19)}));
}

TEST_F(Indexed, FindsDamageInASegmentAndKeepsToTheMendedCopy) {
  disk.flip_bit(segments("replicas")[0].path, 8 * 100);
  scrub_both(*archive, SIZE_MAX);
  ASSERT_THAT(archive->proven_damage(), ElementsAre(Damage{kPeer, peer.range(1, 1)}));
  ASSERT_OK(archive->mend(kPeer, 0, peer.slice(peer.range(1, 1))));
  for (int start = 0; start < 3; ++start) {
    grow(10);
    lose_power();
    expect_both_whole();
  }
}

TEST_F(Indexed, NoticesAtTheStartThatAnySegmentIsMissing) {
  const auto image = disk.snapshot();
  for (const auto& segment : segments("replicas")) {
    go_back_to(*image);
    disk.lose_file(segment.path);
    reopen();
    EXPECT_THAT(archive->proven_damage(), testing::Not(IsEmpty())) << segment.path;
  }
}

TEST_F(Indexed, TakesADiskThatIsAwayForNoDamage) {
  disk.set_trouble(
      [](MemoryFileSystem::Attempt, const std::string& path) { return absl::UnavailableError(path); });
  EXPECT_TRUE(absl::IsUnavailable(archive->read_block(kPeer, 1).status()));
  EXPECT_THAT(archive->damage(), IsEmpty());
  disk.set_trouble({});
  scrub_both(*archive, 0);
  expect_both_whole();
}

TEST_F(Indexed, CompactsSegmentsThatItNoLongerKnows) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(archive->append(other.grow(1, 1)));
    ASSERT_OK(archive->append(peer.grow(1, 3000)));
  }
  archive->trim(kPeer, peer.tips.back());
  ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  const std::uint64_t used_before = disk.used_bytes();
  for (int round = 0; round < 60; ++round) {
    disk.set_capacity(disk.used_bytes() + 3000);
    ASSERT_OK(archive->compact(1000));
    ASSERT_OK(sync_and_tidy(*archive, Store::kReplicas));
  }
  EXPECT_LT(disk.used_bytes(), used_before / 2);
  lose_power();
  expect_both_whole();
}

TEST_F(Indexed, SetsAllSegmentsOfALogAsideAsOneLoss) {
  save(own, 40);
  ASSERT_OK(sync_and_tidy(*archive, Store::kOrigin));
  const auto count = std::ssize(segments("origin"));
  ASSERT_OK(archive->set_aside({}));
  const auto is_aside = [](const auto& file) { return file.path.ends_with(".lost-00000001.aside"); };
  EXPECT_EQ(std::ranges::count_if(disk.files(), is_aside), count);
  reopen();
  for (const auto& index : indexes()) EXPECT_THAT(index.path, testing::StartsWith("replicas"));
}

TEST_F(Indexed, IsAuditedWholeAndUnchangedThoughItsIndexFilesAreSpoiled) {
  archive.reset();
  for (const auto& index : indexes()) disk.flip_bit(index.path, 0);
  const auto before = contents();
  EXPECT_EQ(audit(disk, "replicas", {.network = kNetwork}).value().blocks, 40);
  EXPECT_EQ(contents(), before);
}

}  // namespace
}  // namespace tallyrun::store
