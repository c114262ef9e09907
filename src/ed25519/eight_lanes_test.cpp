// Honest signatures reach a limb's bound about never, so the bounds are tried here, against OpenSSL's
// integers.
#include <gtest/gtest.h>
#include <openssl/bn.h>

#include <random>

#include "ed25519/eight_lanes.h"

#ifdef __x86_64__

namespace tallyrun::ed25519 {
namespace {

using Number = Field<EightLanes>;
using Table = std::array<std::array<std::uint64_t, 8>, 5>;  // by limb and lane
using Integer = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

Integer integer_of(const Table& limbs, std::size_t lane) {
  Integer integer{BN_new(), BN_free};
  for (std::size_t limb = 5; limb-- > 0;) {
    BN_lshift(integer.get(), integer.get(), 51);
    BN_add_word(integer.get(), limbs[limb][lane]);
  }
  return integer;
}

Words residue_of_product(int times, const Table& a, const Table& b, std::size_t lane) {
  const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context{BN_CTX_new(), BN_CTX_free};
  const Integer modulus =
      integer_of({{{kLimbMask - 18}, {kLimbMask}, {kLimbMask}, {kLimbMask}, {kLimbMask}}}, 0);
  const Integer product = integer_of(a, lane);
  BN_mul_word(product.get(), std::abs(times));
  BN_set_negative(product.get(), times < 0 ? 1 : 0);
  BN_mod_mul(product.get(), product.get(), integer_of(b, lane).get(), modulus.get(), context.get());
  std::array<std::uint8_t, 32> bytes;
  BN_bn2lebinpad(product.get(), bytes.data(), bytes.size());
  return std::bit_cast<Words>(bytes);
}

bool is_product(const Number& number, int times, const Table& a, const Table& b) {
  for (std::size_t lane = 0; lane < 8; ++lane) {
    if (in_lane(number.words(), lane) != residue_of_product(times, a, b, lane)) return false;
  }
  return true;
}

[[gnu::target("avx512f,avx512dq,avx512ifma")]] bool multiplies(const Table& a, const Table& b) {
  const Number x{__builtin_bit_cast(Number::Limbs, a)}, y{__builtin_bit_cast(Number::Limbs, b)};
  return is_product(x * y, 1, a, b) && is_product(x.squared(), 1, a, a) &&
         is_product(x.times(y.words()), 1, a, b);
}

[[gnu::target("avx512f,avx512dq,avx512ifma")]] bool has_room_for_three_products(const Table& a, const Table& b) {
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

  // The first lane has every limb at `most`.
  Table draw(std::uint64_t most) {
    const std::array<std::uint64_t, 8> edges{
        0, 1, kLimbMask - 19, kLimbMask - 18, kLimbMask, kLimbMask + 1, most, random_() & most};
    Table table;
    for (auto& limb : table) {
      for (std::uint64_t& lane : limb) lane = edges[random_() % edges.size()];
      limb[0] = most;
    }
    return table;
  }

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
