#include "store/catalog.h"

#include <gtest/gtest.h>

#include "base/known_issue.h"

namespace tallyrun::store {
namespace {

// What the index keeps in memory for one stream of that many full segments of tiny blocks.
std::size_t index_bytes(std::uint64_t segments) {
  constexpr std::uint32_t kBlocksOfSegment = 32768, kBlockBytes = 200;
  Catalog catalog;
  Place end = Place::at({});
  for (std::uint64_t number = 1; number <= segments; ++number) {
    Table table;
    while (table.entries.size() < kBlocksOfSegment)
      end = table.entries.emplace_back(Entry{end, kBlockBytes, 1}).end();
    catalog.index_table(std::make_shared<Segment>(Segment{.number = number}), table,
                        [](const Entry&) { return true; });
  }
  std::size_t bytes = 0;
  for (Offset offset = 0; offset < end.offset; bytes += sizeof(store::Run))
    offset = catalog.look_up(MemberId{0}, &Place::offset, offset).run.value().end.offset;
  return bytes;
}

// No share of the memory limit is set aside for it, so it must not grow with the disk.
TEST(KnownIssueOfTheIndex, TakesLessMemoryForEachBlockAsTheStoreGrows) {
  const std::size_t small = index_bytes(2), large = index_bytes(32);
  ASSERT_GT(small, 0);
  EXPECTED_TO_FAIL(EXPECT_LT(large, 8 * small));
}

}  // namespace
}  // namespace tallyrun::store
