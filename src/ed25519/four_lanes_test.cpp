#include "ed25519/four_lanes.h"

#include <gtest/gtest.h>

#include "ed25519/test_limbs.h"

#ifdef __x86_64__

namespace tallyrun::ed25519 {
namespace {

using Number = Field<FourLanes>;
using Table = LimbTable<4>;

[[gnu::target("avx2")]] bool multiplies(const Table& a, const Table& b) {
  const Number x{__builtin_bit_cast(Number::Limbs, a)}, y{__builtin_bit_cast(Number::Limbs, b)};
  return is_product(x * y, 1, a, b) && is_product(x.squared(), 1, a, a) &&
         is_product(x.times(y.words()), 1, a, b);
}

[[gnu::target("avx2")]] bool has_room_for_three_products(const Table& a, const Table& b) {
  const auto x = __builtin_bit_cast(Number::Limbs, a), y = __builtin_bit_cast(Number::Limbs, b);
  const Number product{FourLanes::product(x, y)}, three = product + product + product;
  return is_product(three - 0, 3, a, b) && is_product(Number{0} - three, -3, a, b) &&
         is_product(Number{FourLanes::square(x)}, 1, a, a);
}

class InFourLanes : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_four_lanes()) GTEST_SKIP() << "this processor has no AVX2";
  }

  Table draw(std::uint64_t most) { return draw_limbs<4>(random_, most); }

  std::mt19937_64 random_{25519};
};

TEST_F(InFourLanes, AnyLimbsAreCarriedBeforeTheyAreMultiplied) {
  for (int trial = 0; trial < 2'000; ++trial)
    ASSERT_TRUE(multiplies(draw(UINT64_MAX), draw(UINT64_MAX))) << trial;
}

TEST_F(InFourLanes, ThreeOfTheLargestProductsCanBeAddedAndSubtracted) {
  constexpr std::uint64_t kMost = kLimbMask;
  for (int trial = 0; trial < 2'000; ++trial)
    ASSERT_TRUE(has_room_for_three_products(draw(kMost), draw(kMost + (trial % 2 << 18)))) << trial;
}

}  // namespace
}  // namespace tallyrun::ed25519

#endif
