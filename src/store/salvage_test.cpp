#include "store/salvage.h"

#include <gmock/gmock.h>

#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

using testing::ElementsAre;

class Orphans : public ArchiveFixture {
 protected:
  static constexpr std::uint64_t kBreak = 0;

  void lose_manifest() {
    archive.reset();
    for (const char* copy : {"0", "1", "2"}) disk.lose_file(std::string{"origin/manifest."} + copy);
  }
  std::vector<std::uint64_t> heights() {
    std::vector<std::uint64_t> heights;
    const auto on_block = [&](const StoredBlock& block) {
      heights.push_back(block.header.height);
      return absl::OkStatus();
    };
    found = salvage(disk, "origin", {on_block, [&] { heights.push_back(kBreak); }}).value();
    return heights;
  }

  Salvage found;
};

TEST_F(Orphans, AreReadBeforeAndAfterAStartHasSetThemAside) {
  for (int block = 0; block < 3; ++block) ASSERT_OK(archive->append(own.grow(1, 3000)));
  ASSERT_OK(archive->sync(Store::kOrigin));
  lose_manifest();
  EXPECT_THAT(heights(), ElementsAre(1, 2, 3, kBreak));
  reopen();
  own.rewind(0);
  save(own, 1);
  EXPECT_THAT(heights(), ElementsAre(1, 2, 3, kBreak)) << "the log in use is left alone";
  archive.reset();
  EXPECT_THAT(heights(), ElementsAre(1, 2, 3, kBreak, 1));
  EXPECT_EQ(found.damaged_bytes + found.unread_bytes, 0);
}

using ASalvage = Orphans;

TEST_F(ASalvage, FindsABlockThatIsWholeOnlyWhereItWasCarried) {
  disk.set_sync_time(10ms);
  for (int block = 0; block < 2; ++block) {
    ASSERT_OK(archive->append(own.grow(1, 300)));
    ASSERT_OK(archive->sync(Store::kOrigin, Haste::kQuick));
  }
  archive.reset();
  disk.lose_power(MemoryFileSystem::Loss::kAllUnsynced);
  const MemoryFileSystem::Listing segment = segments("origin").back();
  disk.flip_bit(segment.path, 8 * (segment.size - 100));
  const auto image = disk.snapshot();
  for (const char* lost : {"origin/lock", "origin/manifest.0", "origin/manifest.1", "origin/manifest.2"}) {
    disk.restore(*image);
    disk.lose_file(lost);
    EXPECT_THAT(heights(), ElementsAre(1, 2)) << lost;
    EXPECT_EQ(found.damaged_bytes + found.unread_bytes, 0);
  }
}

TEST_F(Orphans, AreMadeOfALogThatIsSetAsideWhereverTheProcessDies) {
  for (int block = 0; block < 3; ++block) ASSERT_OK(archive->append(own.grow(1, 3000)));
  ASSERT_OK(archive->sync(Store::kOrigin));
  archive.reset();
  const auto image = disk.snapshot();
  bool has_died = true;
  for (std::uint64_t changes = 0; has_died; ++changes) {
    SCOPED_TRACE(changes);
    disk.restore(*image);
    reopen();
    disk.die_after(changes);
    archive->set_aside({}).IgnoreError();
    has_died = disk.dead();
    archive.reset();
    disk.lose_power();
    reopen();
    ASSERT_TRUE(has_died || archive->extent(kSelf).end == ledger::Tip{});
    EXPECT_THAT(archive->damage(), ElementsAre());
    archive.reset();
    std::vector<std::uint64_t> kept = heights();
    std::erase(kept, kBreak);
    EXPECT_THAT(kept, testing::UnorderedElementsAre(1, 2, 3));
  }
}

TEST_F(Orphans, OfSeveralLossesAreReadInTheOrderOfThose) {
  std::vector<std::uint64_t> expected;
  for (int blocks = 1; blocks <= 12; ++blocks) {
    own.rewind(0);
    save(own, blocks);
    for (int height = 1; height <= blocks; ++height) expected.push_back(height);
    expected.push_back(kBreak);
    lose_manifest();
    reopen();
  }
  EXPECT_EQ(heights(), expected);
}

TEST_F(Orphans, ShowWhereAHistoryWasCutOff) {
  save(own, 3);
  ASSERT_OK(archive->cut(kSelf, own.tips[1]));
  own.rewind(1);
  save(own, 1);
  lose_manifest();
  EXPECT_THAT(heights(), ElementsAre(1, 2, 3, kBreak, 2, kBreak));
}

TEST_F(Orphans, NeverPassForReadUnlessEveryIntactBlockWasShown) {
  save(own, 3);
  lose_manifest();
  const std::string path = segments("origin").at(0).path;
  for (std::uint64_t bit = 0; bit < 8 * 56; ++bit) {
    disk.flip_bit(path, bit);
    const std::vector<std::uint64_t> shown = heights();
    const bool leads_on = bit >= 8 * 8;  // the header's magic and length are whole
    if (leads_on || found.unread_bytes == 0) {
      EXPECT_THAT(shown, ElementsAre(kBreak, 2, 3, kBreak)) << bit;
    }
    disk.flip_bit(path, bit);
  }
}

TEST_F(Orphans, DoNotHideThatTheirFirstOrLastBlockIsDamaged) {
  for (int block = 0; block < 3; ++block) ASSERT_OK(archive->append(own.grow(1, 3000)));
  ASSERT_OK(archive->sync(Store::kOrigin));
  lose_manifest();
  heights();
  EXPECT_EQ(found.stray_bytes, 0);
  disk.flip_bit(segments("origin").back().path, 8 * (segments("origin").back().size - 1000));
  EXPECT_THAT(heights(), ElementsAre(1, 2, kBreak));
  EXPECT_GT(found.stray_bytes, 3000);
  disk.flip_bit(segments("origin").front().path, 8UL * 1000);
  EXPECT_THAT(heights(), ElementsAre(kBreak, 2, kBreak));
  EXPECT_GT(found.stray_bytes, 6000);
}

}  // namespace
}  // namespace tallyrun::store
