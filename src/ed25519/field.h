// The integers modulo 2^255 - 19, one in each lane. Only public values pass through here, so nothing takes
// constant time.
//
// `Lanes` is OneLane or EightLanes. It gives a Word, which has 64 bits for each lane, and the multiplication.
// Include its header, and not this one.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace tallyrun::ed25519 {

template <typename Word>
auto lanes_of(const Word& word) {
  return std::bit_cast<std::array<std::uint64_t, sizeof word / 8>>(word);
}

template <typename Word>
std::array<std::uint64_t, 4> in_lane(const std::array<Word, 4>& w, std::size_t lane) {
  return {lanes_of(w[0])[lane], lanes_of(w[1])[lane], lanes_of(w[2])[lane], lanes_of(w[3])[lane]};
}

inline constexpr std::uint64_t kLimbMask = (std::uint64_t{1} << 51) - 1;

// What lies beyond 2^255 comes back times 19. Vector units multiply 64 bits slowly, or not at all.
template <typename Word>
[[gnu::always_inline]] inline Word times_19(const Word& word) {
  return (((word << 3) + word) << 1) + word;
}

// Leaves each limb below 2^51 + 2^18.
template <typename Word>
[[gnu::always_inline]] inline std::array<Word, 5> carried(const std::array<Word, 5>& l) {
  return {(l[0] & kLimbMask) + times_19(l[4] >> 51), (l[1] & kLimbMask) + (l[0] >> 51),
          (l[2] & kLimbMask) + (l[1] >> 51), (l[3] & kLimbMask) + (l[2] >> 51),
          (l[4] & kLimbMask) + (l[3] >> 51)};
}

// Five limbs of 51 bits, whose carries wait. There is room for a sum of up to three products, less a sum of
// up to three.
template <typename Lanes>
class Field {
 public:
  using Word = typename Lanes::Word;
  using Limbs = std::array<Word, 5>;
  using Packed = std::array<Word, 4>;

  Field(std::uint64_t small = 0) : limbs_{Word{} + small} {}
  explicit Field(const Limbs& limbs) : limbs_{limbs} {}
  // Without bit 255.
  [[gnu::always_inline]] explicit Field(const Packed& w)
      : limbs_{w[0] & kLimbMask, (w[0] >> 51 | w[1] << 13) & kLimbMask, (w[1] >> 38 | w[2] << 26) & kLimbMask,
               (w[2] >> 25 | w[3] << 39) & kLimbMask, w[3] >> 12 & kLimbMask} {}

  // The least residue.
  Packed words() const {
    Limbs l = carried(limbs_);
    // It is now below twice the modulus, and reaches that if 19 more reach 2^255.
    Word excess = Word{} + 19;
    for (const Word& limb : l) excess = (limb + excess) >> 51;
    Word carry = -excess & 19;
    for (Word& limb : l) {
      carry += limb;
      limb = carry & kLimbMask;
      carry >>= 51;
    }
    return {l[0] | l[1] << 51, l[1] >> 13 | l[2] << 38, l[2] >> 26 | l[3] << 25, l[3] >> 39 | l[4] << 12};
  }

  [[gnu::always_inline]] Field operator+(const Field& other) const {
    const Limbs &a = limbs_, &b = other.limbs_;
    return Field{Limbs{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]}};
  }

  // A multiple of the modulus keeps each limb positive.
  [[gnu::always_inline]] Field operator-(const Field& other) const {
    constexpr std::uint64_t kTimes = 4 << (Lanes::kProductBits - 51);
    constexpr std::uint64_t kFirst = kTimes * (kLimbMask - 18), kRest = kTimes * kLimbMask;
    const Limbs &a = limbs_, &b = other.limbs_;
    return Field{Limbs{a[0] + kFirst - b[0], a[1] + kRest - b[1], a[2] + kRest - b[2], a[3] + kRest - b[3],
                       a[4] + kRest - b[4]}};
  }

  [[gnu::always_inline]] Field operator*(const Field& other) const {
    return Field{Lanes::product(Lanes::factor(limbs_), Lanes::factor(other.limbs_))};
  }
  // No carry waits in a packed number.
  [[gnu::always_inline]] Field times(const Packed& other) const {
    return Field{Lanes::product(Lanes::factor(limbs_), Field{other}.limbs_)};
  }
  [[gnu::always_inline]] Field squared() const { return Field{Lanes::square(Lanes::factor(limbs_))}; }

  // Takes `other` in the lanes where `condition` is 1. A branch would be guessed wrong half of the time.
  [[gnu::always_inline]] Field unless(const Word& condition, const Field& other) const {
    const Limbs &a = limbs_, &b = other.limbs_;
    const Word take = -condition, keep = ~take;
    return Field{Limbs{(a[0] & keep) | (b[0] & take), (a[1] & keep) | (b[1] & take),
                       (a[2] & keep) | (b[2] & take), (a[3] & keep) | (b[3] & take),
                       (a[4] & keep) | (b[4] & take)}};
  }

  // Fermat: to the power of 2^255 - 21, which is 250 ones and then 01011.
  Field inverse() const { return to_ones(250).squared(5) * squared(3) * squared(1) * *this; }

  // To the power of 2^count.
  Field squared(int count) const {
    Field power = *this;
    while (count-- > 0) power = power.squared();
    return power;
  }

  // To the power of 2^count - 1.
  Field to_ones(int count) const {
    if (count == 1) return *this;
    const Field half = to_ones(count / 2);
    const Field even = half.squared(count / 2) * half;
    return count % 2 == 0 ? even : even.squared(1) * *this;
  }

 private:
  Limbs limbs_;
};

}  // namespace tallyrun::ed25519
