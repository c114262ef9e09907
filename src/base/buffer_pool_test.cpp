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

TEST(BufferPool, JoinsPartsOfAnyLengthsInOrder) {
  BufferPool pool{1 << 20};
  Bytes bytes(40'001);
  for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = at % 251;
  for (const std::size_t longest : {1, 5, 16, 17, 40, 1437}) {
    std::vector<ByteView> parts;
    for (ByteView rest = bytes; !rest.empty(); rest = rest.subspan(parts.back().size()))
      parts.push_back(rest.first(std::min(rest.size(), parts.size() * 7 % (longest + 1))));
    EXPECT_TRUE(as_text(pool.join(parts).view()) == as_text(bytes)) << longest;
    ++bytes[longest], ++bytes.back();
  }
}

}  // namespace
}  // namespace tallyrun
