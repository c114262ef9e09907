#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

class Spare : public ArchiveFixture {
 protected:
  // Leaves files that are full of intact records and tables.
  void make_spares() {
    save(own, 60);
    ASSERT_OK(archive->plan_spares());
    archive->trim(kSelf, own.tips[own.tips.size() - 5]);
    ASSERT_OK(archive->sync(Store::kOrigin));
    ASSERT_GE(spares(), 3);
  }

  std::ptrdiff_t spares() const {
    const auto files = disk.files();
    return std::count_if(files.begin(), files.end(),
                         [](const auto& file) { return file.path.ends_with(".spare"); });
  }
};

TEST_F(Spare, IsWrittenOverAndWhatItHeldNeverComesBack) {
  for (std::size_t blocks = 1; blocks < 25; ++blocks) {
    make_spares();
    const std::ptrdiff_t before = spares();
    own.grow(1, 1);  // so that new records do not lie just where old ones did
    ASSERT_OK(archive->append(own.blocks.back()));
    save(own, blocks);
    EXPECT_TRUE(blocks < 12 || spares() < before);

    lose_power();
    EXPECT_EQ(spares(), 0);
    EXPECT_TRUE(archive->damage().empty());
    expect_whole(own);
    archive->trim(kSelf, own.tips.back());
  }
}

TEST_F(Spare, KeepsItsSizeThoughTheStoreHasShrunk) {
  const auto largest = [&] {
    return std::ranges::max(disk.files(), {}, [](const auto& file) { return file.size; }).size;
  };
  save(own, 600);
  ASSERT_OK(archive->plan_spares());
  ASSERT_GE(largest(), 2 * settings.segment_bytes);
  for (int round = 0; round < 60; ++round) {
    archive->trim(kSelf, own.tips[own.tips.size() - 5]);
    ASSERT_OK(archive->sync(Store::kOrigin));
    save(own, 20);
  }
  EXPECT_GE(largest(), 2 * settings.segment_bytes);
}

TEST_F(Spare, IsRemovedOnceTheStoreIsIdle) {
  make_spares();
  ASSERT_OK(archive->plan_spares());
  EXPECT_EQ(spares(), 0);
}

}  // namespace
}  // namespace tallyrun::store
