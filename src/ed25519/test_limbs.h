// For tests. Honest signatures reach a limb's bound about never, so the bounds are tried against OpenSSL's
// integers. Include a width's header first.
#pragma once

#include <openssl/bn.h>

#include <memory>
#include <random>

#include "ed25519/comb.h"
#include "ed25519/field.h"

namespace tallyrun::ed25519 {

template <std::size_t kLanes>
using LimbTable = std::array<std::array<std::uint64_t, kLanes>, 5>;  // by limb and lane
using Integer = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

template <std::size_t kLanes>
Integer integer_of(const LimbTable<kLanes>& limbs, std::size_t lane) {
  Integer integer{BN_new(), BN_free};
  for (std::size_t limb = 5; limb-- > 0;) {
    BN_lshift(integer.get(), integer.get(), 51);
    BN_add_word(integer.get(), limbs[limb][lane]);
  }
  return integer;
}

template <std::size_t kLanes>
Words residue_of_product(int times, const LimbTable<kLanes>& a, const LimbTable<kLanes>& b,
                         std::size_t lane) {
  const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context{BN_CTX_new(), BN_CTX_free};
  const Integer modulus =
      integer_of<1>({{{kLimbMask - 18}, {kLimbMask}, {kLimbMask}, {kLimbMask}, {kLimbMask}}}, 0);
  const Integer product = integer_of(a, lane);
  BN_mul_word(product.get(), std::abs(times));
  BN_set_negative(product.get(), times < 0 ? 1 : 0);
  BN_mod_mul(product.get(), product.get(), integer_of(b, lane).get(), modulus.get(), context.get());
  std::array<std::uint8_t, 32> bytes;
  BN_bn2lebinpad(product.get(), bytes.data(), bytes.size());
  return std::bit_cast<Words>(bytes);
}

template <typename Number, std::size_t kLanes>
bool is_product(const Number& number, int times, const LimbTable<kLanes>& a, const LimbTable<kLanes>& b) {
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    if (in_lane(number.words(), lane) != residue_of_product(times, a, b, lane)) return false;
  }
  return true;
}

// The first lane has every limb at `most`.
template <std::size_t kLanes>
LimbTable<kLanes> draw_limbs(std::mt19937_64& random, std::uint64_t most) {
  const std::array<std::uint64_t, 8> edges{
      0, 1, kLimbMask - 19, kLimbMask - 18, kLimbMask, kLimbMask + 1, most, random() & most};
  LimbTable<kLanes> table;
  for (auto& limb : table) {
    for (std::uint64_t& lane : limb) lane = edges[random() % edges.size()];
    limb[0] = most;
  }
  return table;
}

}  // namespace tallyrun::ed25519
