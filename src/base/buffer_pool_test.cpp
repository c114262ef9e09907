#include "base/buffer_pool.h"

#include <gtest/gtest.h>

namespace tallyrun {
namespace {

TEST(BufferPool, UsesABufferAgainOnlyWhenNoPartOfItIsHeld) {
  BufferPool pool{10 << 20};
  const Bytes ones(60'000, 1), twos(60'001, 2);
  Slice part = pool.join({{ones}}).part(0, 1);
  const std::uint8_t* const place = part.data();
  EXPECT_NE(pool.join({{twos}}).data(), place);
  EXPECT_EQ(part.view()[0], 1);
  part = {};
  EXPECT_EQ(pool.join({{twos}}).data(), place);
}

TEST(BufferPool, CopiesAnySizeAndMayEndBeforeItsSlices) {
  for (std::size_t step = 0; step <= BufferPool::kBytesMax; step += BufferPool::kStepBytes) {
    for (const std::size_t size : {step, step + 1}) {
      const Bytes bytes(size, 7);
      const Slice copy = BufferPool{1 << 20}.join({{bytes}});
      EXPECT_TRUE(as_text(copy.view()) == as_text(bytes));
    }
  }
}

}  // namespace
}  // namespace tallyrun
