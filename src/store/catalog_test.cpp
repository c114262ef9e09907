#include "store/catalog.h"

#include <gtest/gtest.h>

#include "base/known_issue.h"
#include "store/test_streams.h"

namespace tallyrun::store {
namespace {

// What the index keeps in memory for that many full segments of tiny blocks, which the streams share equally.
std::size_t index_bytes(std::uint64_t segments, std::uint32_t streams = 1) {
  constexpr std::uint32_t kBlocksOfSegment = 32768, kBlockBytes = 200;
  Catalog catalog;
  std::vector ends(streams, Place::at({}));
  for (std::uint64_t number = 1; number <= segments; ++number) {
    Table table;
    for (std::uint32_t origin = 0; origin < streams; ++origin) {
      for (std::uint32_t block = 0; block < kBlocksOfSegment / streams; ++block)
        ends[origin] = table.entries.emplace_back(Entry{ends[origin], kBlockBytes, 1, origin}).end();
    }
    catalog.index_table(std::make_shared<Segment>(Segment{.number = number}), table,
                        [](const Entry&) { return true; });
  }
  std::size_t bytes = 0;
  for (std::uint32_t origin = 0; origin < streams; ++origin) {
    for (Offset offset = 0; offset < ends[origin].offset; bytes += sizeof(store::Run))
      offset = catalog.look_up(member_at(origin), &Place::offset, offset).run.value().end.offset;
  }
  return bytes;
}

TEST(TheIndex, TakesLessMemoryForEachBlockAsTheStoreGrows) {
  const std::size_t small = index_bytes(2), large = index_bytes(32);
  ASSERT_GT(small, 0);
  EXPECT_LT(large, 8 * small);
}

// No share of the memory limit is set aside for it, so it must not grow with the disk.
TEST(KnownIssueOfTheIndex, TakesLessMemoryForEachBlockAlsoAmongManyBusyOrigins) {
  const std::size_t small = index_bytes(2, 1000), large = index_bytes(32, 1000);
  ASSERT_GT(small, 0);
  EXPECTED_TO_FAIL(EXPECT_LT(large, 8 * small));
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
