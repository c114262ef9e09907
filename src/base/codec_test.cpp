#include "base/codec.h"

#include <gtest/gtest.h>

namespace tallyrun {
namespace {

TEST(Codec, VarintsOfEveryLengthComeBack) {
  for (int bits = 0; bits < 64; ++bits) {
    for (const std::uint64_t value : {(1ULL << bits) - 1, 1ULL << bits, ~0ULL >> bits}) {
      Bytes encoded;
      Writer{encoded}.varint(value);
      Reader in{encoded};
      EXPECT_EQ(encoded.size(), varint_size(value));
      EXPECT_EQ(in.varint(), value);
      EXPECT_TRUE(in.done());
    }
  }
}

TEST(Codec, AFailedReadFailsAllLaterOnes) {
  const Bytes encoded{200, 1, 7};
  Reader in{encoded};
  EXPECT_EQ(in.varint(100), 0U);
  EXPECT_EQ(in.fixed<std::uint8_t>(), 0);
  EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace tallyrun
