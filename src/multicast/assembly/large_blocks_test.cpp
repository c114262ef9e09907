#include <gtest/gtest.h>

#include "base/random.h"
#include "multicast/assembly/inflow.h"

namespace tallyrun::multicast {
namespace {

constexpr MemberId kOrigin{1};
constexpr std::size_t kBlockBytesMax = 1 << 20;

Bytes stream_of(std::initializer_list<std::uint32_t> sizes, Random& random) {
  Bytes stream;
  for (const std::uint32_t size : sizes) {
    Writer{stream}.fixed(size);
    for (std::size_t at = sizeof size; at < size; ++at) stream.push_back(random.below(256));
  }
  return stream;
}

TEST(LargeBlocks, AreTheSameWhateverComesAndIsRejectedOrForgotten) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    const Bytes truth = stream_of({200'000, 100, 150'000, 300'000}, random);
    Inflow inflow{kOrigin, 0, {}};
    std::vector<Extract> candidates;
    while (inflow.gaps().first_missing() < truth.size()) {
      const Offset begin = random.chance(0.5) ? inflow.gaps().first_missing() : random.below(truth.size());
      const std::size_t size =
          std::min<std::size_t>(truth.size() - begin, 1 + random.below(random.chance(0.3) ? 900 : 60'000));
      inflow.add({Leg::kFanOut, kOrigin, begin, ByteView{truth}.subspan(begin, size)}, kOrigin, {}, {}, {});
      if (random.chance(0.1)) {
        inflow.for_each_held({begin, begin + 100'000}, [&](Offset offset, const Slice& held) {
          EXPECT_TRUE(as_text(held.view()) == as_text(truth).substr(offset, held.size())) << seed;
          return true;
        });
      }
      if (random.chance(0.02)) inflow.forget_pieces({});
      if (random.chance(0.02)) {
        inflow.reject({});
        candidates.clear();
      }
      inflow.cut_blocks(kBlockBytesMax, candidates, {});
    }
    Bytes gathered;
    for (const Extract& block : candidates) Writer{gathered}.bytes(block.bytes.view());
    ASSERT_TRUE(gathered == truth) << seed;
  }
}

}  // namespace
}  // namespace tallyrun::multicast
