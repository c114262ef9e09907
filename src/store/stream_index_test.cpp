#include "store/stream_index.h"

#include <gtest/gtest.h>

namespace tallyrun::store {
namespace {

Entry small_block(std::uint64_t height) {
  return {.begin = {200 * (height - 1), height, height}, .length = 200, .batch_count = 1};
}

TEST(StreamIndex, TakesNoMoreRunsForBlocksThatFillAGapThanForNewOnes) {
  constexpr std::uint64_t kSteps = 4, kStepBlocks = 8 * store::Run::kEntriesMax,
                          kBlocks = kSteps * kStepBlocks;
  const auto segment = std::make_shared<Segment>();
  StreamIndex index;
  // As a log is mended: in steps, from its end.
  for (std::uint64_t step = kSteps; step-- > 0;) {
    for (std::uint64_t block = 1; block <= kStepBlocks; ++block)
      index.insert(small_block(step * kStepBlocks + block), segment);
  }
  EXPECT_EQ(index.runs().size(), kBlocks / store::Run::kEntriesMax);
  for (std::uint64_t height = 1; height <= kBlocks; ++height) {
    const store::Run* run = index.find(&Place::height, height);
    ASSERT_NE(run, nullptr);
    EXPECT_EQ(run->entries.at(height - run->begin.height).begin, small_block(height).begin);
  }
}

}  // namespace
}  // namespace tallyrun::store
