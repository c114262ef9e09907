#include "ed25519/eight_lanes.h"

#include <gtest/gtest.h>

#include "ed25519/test_limbs.h"

#ifdef __x86_64__

namespace tallyrun::ed25519 {
namespace {

using Number = Field<EightLanes>;
using Table = LimbTable<8>;

[[gnu::target("avx512f,avx512dq,avx512ifma")]] bool multiplies(const Table& a, const Table& b) {
  const Number x{__builtin_bit_cast(Number::Limbs, a)}, y{__builtin_bit_cast(Number::Limbs, b)};
  return is_product(x * y, 1, a, b) && is_product(x.squared(), 1, a, a) &&
         is_product(x.times(y.words()), 1, a, b);
}

[[gnu::target("avx512f,avx512dq,avx512ifma")]] bool has_room_for_three_products(const Table& a,
                                                                                const Table& b) {
  const auto x = __builtin_bit_cast(Number::Limbs, a), y = __builtin_bit_cast(Number::Limbs, b);
  const Number product{EightLanes::product(x, y)}, three = product + product + product;
  return is_product(three - 0, 3, a, b) && is_product(Number{0} - three, -3, a, b) &&
         is_product(Number{EightLanes::square(x)}, 1, a, a);
}

class InEightLanes : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_eight_lanes()) GTEST_SKIP() << "this processor has no AVX-512 IFMA";
  }

  Table draw(std::uint64_t most) { return draw_limbs<8>(random_, most); }

  std::mt19937_64 random_{25519};
};

TEST_F(InEightLanes, AnyLimbsAreCarriedBeforeTheyAreMultiplied) {
  for (int trial = 0; trial < 2'000; ++trial)
    ASSERT_TRUE(multiplies(draw(UINT64_MAX), draw(UINT64_MAX))) << trial;
}

TEST_F(InEightLanes, ThreeOfTheLargestProductsCanBeAddedAndSubtracted) {
  constexpr std::uint64_t kMost = 2 * kLimbMask + 1;
  for (int trial = 0; trial < 2'000; ++trial)
    ASSERT_TRUE(has_room_for_three_products(draw(kMost), draw(kMost))) << trial;
}

}  // namespace
}  // namespace tallyrun::ed25519

#endif
