#include "schema/lengths.h"

#include <gtest/gtest.h>

#include "schema/messages.pb.h"

namespace tallyrun::schema {
namespace {

bool fits(const Bytes& bytes) { return lengths_fit(*OneOff::descriptor(), bytes); }

constexpr std::uint8_t kFragment = 5 << 3 | 2, kItsBytes = 5 << 3 | 2, kUnknown = 15 << 3 | 2;

TEST(Lengths, ThatReachBeyondTheirMessageAreFoundAtAnyDepth) {
  EXPECT_FALSE(fits({kFragment, 0xff, 0xff, 0xff, 0x7f}));
  EXPECT_FALSE(fits({kFragment, 5, kItsBytes, 0xff, 0xff, 0xff, 0x7f}));
  EXPECT_FALSE(fits({kFragment, 5, kUnknown, 0xff, 0xff, 0xff, 0x7f}));
  EXPECT_FALSE(fits({kFragment, 2, kItsBytes, 2, 1 << 3, 0}));
  EXPECT_FALSE(fits({15 << 3 | 3, 15 << 3 | 4})) << "a group";
}

TEST(Lengths, AreNotLookedForInBytesOrUnknownFields) {
  EXPECT_TRUE(fits({kFragment, 4, kItsBytes, 2, kUnknown, 100}));
  EXPECT_TRUE(fits({kFragment, 4, kUnknown, 2, kUnknown, 100}));
}

}  // namespace
}  // namespace tallyrun::schema
