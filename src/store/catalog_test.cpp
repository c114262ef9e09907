#include "store/catalog.h"

#include <gtest/gtest.h>

#include "store/indexer.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// The most runs in memory while a log gets that many full segments of tiny blocks, which the streams share
// equally.
std::size_t runs_in_memory(std::uint64_t segments, std::uint32_t streams) {
  constexpr std::uint32_t kBlocksOfSegment = 32768, kBlockBytes = 200;
  MemoryFileSystem disk;
  const Directory directory{disk, {.directory = "replicas", .roots_max = 32}};
  TALLYRUN_CHECK(disk.make_directory("replicas").ok());
  Catalog catalog;
  Indexer indexer{directory, catalog};
  std::vector ends(streams, Place::at({}));
  std::size_t most = 0;
  for (std::uint64_t number = 1; number <= segments; ++number) {
    Table table;
    for (std::uint32_t origin = 0; origin < streams; ++origin) {
      for (std::uint32_t block = 0; block < kBlocksOfSegment / streams; ++block)
        ends[origin] = table.entries.emplace_back(Entry{ends[origin], kBlockBytes, 1, origin}).end();
    }
    const auto segment = std::make_shared<Segment>(Segment{.number = number});
    catalog.add_segment(segment);
    catalog.index_table(segment, table, [](const Entry&) { return true; });
    most = std::max(most, catalog.size().runs);
    while (indexer.fold(absl::OkStatus).value()) continue;
  }
  return most;
}

// No share of the memory limit is set aside for it, so it must not grow with the disk.
TEST(TheIndex, TakesNoMoreMemoryAsTheStoreGrowsAmongFewOrManyBusyOrigins) {
  for (const std::uint32_t streams : {1, 60, 1000}) {
    const std::size_t small = runs_in_memory(40, streams);
    ASSERT_GT(small, 0);
    EXPECT_LT(runs_in_memory(160, streams), small + small / 16) << streams;
  }
}

using LongRuns = ArchiveFixture;

TEST_F(LongRuns, AreReadFromAnyBlockOn) {
  settings.segment_bytes = 256 << 10;
  reopen();
  // Each makes a run.
  for (std::size_t index = 10; index < 1000; ++index)
    ASSERT_OK(archive->append(TestStream{member_at(index)}.grow(1, 1)));
  while (segments("replicas").size() < 5) ASSERT_OK(archive->append(peer.grow(1, 1)));
  ASSERT_OK(archive->sync(Store::kReplicas));
  for (int opening = 0; opening < 2; ++opening, reopen()) {
    expect_whole(peer);
    for (std::uint64_t height = 1; height <= peer.blocks.size(); height += 37)
      EXPECT_EQ(archive->read_batches(kPeer, height, 1).value().at(0).hash, peer.blocks[height - 1].hash);
  }
}

}  // namespace
}  // namespace tallyrun::store
