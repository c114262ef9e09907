#include "ed25519/field.h"

namespace tallyrun::ed25519 {

Words Field::words() const {
  Limbs l = carried(limbs_[0], limbs_[1], limbs_[2], limbs_[3], limbs_[4]).limbs_;
  // It is now below twice the modulus, and reaches that if 19 more reach 2^255.
  std::uint64_t excess = 19;
  for (const std::uint64_t limb : l) excess = (limb + excess) >> 51;
  std::uint64_t carry = 19 * excess;
  for (std::uint64_t& limb : l) {
    carry += limb;
    limb = carry & kMask;
    carry >>= 51;
  }
  return {l[0] | l[1] << 51, l[1] >> 13 | l[2] << 38, l[2] >> 26 | l[3] << 25, l[3] >> 39 | l[4] << 12};
}

// Fermat: to the power of 2^255 - 21, which is 250 ones and then 01011.
Field Field::inverse() const { return to_ones(250).squared(5) * squared(3) * squared() * *this; }

// RFC 8032, 5.1.3: to the power of 2^252 - 2, and perhaps times a root of -1.
Field Field::square_root() const {
  static const Field root_of_minus_one = Field{2}.to_ones(250).squared(3) * 8;
  const Field root = to_ones(251).squared();
  return (root.squared() - *this).is_zero() ? root : root * root_of_minus_one;
}

Field Field::squared(int count) const {
  Field power = *this;
  while (count-- > 0) power = power.squared();
  return power;
}

Field Field::to_ones(int count) const {
  if (count == 1) return *this;
  const Field half = to_ones(count / 2);
  const Field even = half.squared(count / 2) * half;
  return count % 2 == 0 ? even : even.squared() * *this;
}

}  // namespace tallyrun::ed25519
