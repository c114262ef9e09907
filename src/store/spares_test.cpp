#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

class Spare : public ArchiveFixture {
 protected:
  // Leaves files that are full of intact records and tables.
  void make_spares() {
    save(own, 60);
    ASSERT_OK(plan_all_spares(*archive));
    archive->trim(kSelf, own.tips[own.tips.size() - 5]);
    ASSERT_OK(sync_and_tidy(*archive, Store::kOrigin));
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
  ASSERT_OK(plan_all_spares(*archive));
  ASSERT_GE(largest(), 2 * settings.segment_bytes);
  for (int round = 0; round < 60; ++round) {
    archive->trim(kSelf, own.tips[own.tips.size() - 5]);
    ASSERT_OK(sync_and_tidy(*archive, Store::kOrigin));
    save(own, 20);
  }
  EXPECT_GE(largest(), 2 * settings.segment_bytes);
}

// Or the kernel would have to read the page first.
TEST_F(Spare, IsWrittenOverInWholePages) {
  constexpr std::size_t kPage = 4096;
  save(own, 600);
  ASSERT_OK(plan_all_spares(*archive));
  archive->trim(kSelf, own.tips[own.tips.size() - 5]);
  ASSERT_OK(sync_and_tidy(*archive, Store::kOrigin));
  std::size_t pages_filled = 0;
  for (int block = 0; block < 200; ++block) {
    save(own, 1);
    const ByteView last = own.blocks.back().bytes.view();
    for (const auto& listed : disk.files()) {
      if (!listed.path.ends_with(".segment")) continue;
      Bytes bytes(listed.size);
      ASSERT_OK(disk.open(listed.path, Access::kRead).value()->read(0, bytes));
      const auto begin = std::search(bytes.begin(), bytes.end(), last.begin(), last.end());
      const auto end = static_cast<std::size_t>(begin - bytes.begin()) + last.size();
      const std::size_t rest = -end % kPage;
      if (end + rest > bytes.size()) continue;
      ++pages_filled;
      EXPECT_EQ(Bytes(&bytes[end], &bytes[end] + rest), Bytes(rest));
    }
  }
  EXPECT_GT(pages_filled, 0);
}

TEST_F(Spare, ThatIsLargeIsFreedInSlices) {
  settings.slice_bytes = 1000;
  reopen();
  save(own, 600);
  archive->trim(kSelf, own.tips[own.tips.size() - 5]);
  ASSERT_OK(archive->sync(Store::kOrigin));
  const std::uint64_t untrimmed = disk.used_bytes();
  for (std::uint64_t before = untrimmed; archive->tidy(Store::kOrigin).value(); before = disk.used_bytes())
    ASSERT_LE(before - disk.used_bytes(), settings.slice_bytes);
  EXPECT_LT(disk.used_bytes(), untrimmed / 4);
  EXPECT_EQ(spares(), 0);
  expect_whole(own);
}

TEST_F(Spare, IsRemovedOnceTheStoreIsIdle) {
  make_spares();
  ASSERT_OK(plan_all_spares(*archive));
  EXPECT_EQ(spares(), 0);
}

}  // namespace
}  // namespace tallyrun::store
