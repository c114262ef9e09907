// The integers modulo 2^255 - 19. Only public values pass through here, so nothing takes constant time.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace tallyrun::ed25519 {

static_assert(std::endian::native == std::endian::little);

// A number below 2^256, lowest word first, as it is on the wire.
using Words = std::array<std::uint64_t, 4>;

// Five limbs of 51 bits, whose carries wait. A product's limbs barely pass 2^51, and a factor's may reach
// 2^54. So a factor may be a sum of up to three products, less a sum of up to three.
class Field {
 public:
  constexpr Field(std::uint64_t small = 0) : limbs_{small} {}
  // Without bit 255.
  explicit constexpr Field(const Words& w)
      : limbs_{w[0] & kMask, (w[0] >> 51 | w[1] << 13) & kMask, (w[1] >> 38 | w[2] << 26) & kMask,
               (w[2] >> 25 | w[3] << 39) & kMask, w[3] >> 12 & kMask} {}

  // The least residue.
  Words words() const;
  bool is_zero() const { return words() == Words{}; }
  bool is_odd() const { return words()[0] % 2 != 0; }

  Field inverse() const;
  // One of the two, if there are any.
  Field square_root() const;

  friend Field operator+(const Field& left, const Field& right) {
    const Limbs &a = left.limbs_, &b = right.limbs_;
    return Limbs{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]};
  }

  // Four times the modulus keeps each limb positive.
  friend Field operator-(const Field& left, const Field& right) {
    const Limbs &a = left.limbs_, &b = right.limbs_;
    return Limbs{a[0] + 4 * (kMask - 18) - b[0], a[1] + 4 * kMask - b[1], a[2] + 4 * kMask - b[2],
                 a[3] + 4 * kMask - b[3], a[4] + 4 * kMask - b[4]};
  }

  // What lies beyond 2^255 comes back times 19.
  [[gnu::always_inline]] friend Field operator*(const Field& left, const Field& right) {
    const auto [a0, a1, a2, a3, a4] = left.limbs_;
    const auto [b0, b1, b2, b3, b4] = right.limbs_;
    const std::uint64_t c1 = 19 * b1, c2 = 19 * b2, c3 = 19 * b3, c4 = 19 * b4;
    return carried(Wide{a0} * b0 + Wide{a1} * c4 + Wide{a2} * c3 + Wide{a3} * c2 + Wide{a4} * c1,
                   Wide{a0} * b1 + Wide{a1} * b0 + Wide{a2} * c4 + Wide{a3} * c3 + Wide{a4} * c2,
                   Wide{a0} * b2 + Wide{a1} * b1 + Wide{a2} * b0 + Wide{a3} * c4 + Wide{a4} * c3,
                   Wide{a0} * b3 + Wide{a1} * b2 + Wide{a2} * b1 + Wide{a3} * b0 + Wide{a4} * c4,
                   Wide{a0} * b4 + Wide{a1} * b3 + Wide{a2} * b2 + Wide{a3} * b1 + Wide{a4} * b0);
  }

  [[gnu::always_inline]] Field squared() const {
    const auto [a0, a1, a2, a3, a4] = limbs_;
    const std::uint64_t d0 = 2 * a0, d1 = 2 * a1, d2 = 2 * a2, d3 = 2 * a3, c3 = 19 * a3, c4 = 19 * a4;
    return carried(
        Wide{a0} * a0 + Wide{d1} * c4 + Wide{d2} * c3, Wide{d0} * a1 + Wide{d2} * c4 + Wide{a3} * c3,
        Wide{d0} * a2 + Wide{a1} * a1 + Wide{d3} * c4, Wide{d0} * a3 + Wide{d1} * a2 + Wide{a4} * c4,
        Wide{d0} * a4 + Wide{d1} * a3 + Wide{a2} * a2);
  }

 private:
  using Limbs = std::array<std::uint64_t, 5>;
  using Wide = __uint128_t;
  static constexpr std::uint64_t kMask = (std::uint64_t{1} << 51) - 1;

  constexpr Field(const Limbs& limbs) : limbs_{limbs} {}

  [[gnu::always_inline]] static Field carried(Wide t0, Wide t1, Wide t2, Wide t3, Wide t4) {
    const auto low = [](Wide t) { return static_cast<std::uint64_t>(t) & kMask; };
    const auto high = [](Wide t) { return static_cast<std::uint64_t>(t >> 51); };
    const std::uint64_t r0 = low(t0) + 19 * high(t4), r1 = low(t1) + high(t0), r2 = low(t2) + high(t1),
                        r3 = low(t3) + high(t2), r4 = low(t4) + high(t3);
    return Limbs{low(r0) + 19 * (r4 >> 51), low(r1) + (r0 >> 51), low(r2) + (r1 >> 51), low(r3) + (r2 >> 51),
                 low(r4) + (r3 >> 51)};
  }

  // To the power of 2^count, and of 2^count - 1.
  Field squared(int count) const;
  Field to_ones(int count) const;

  Limbs limbs_;
};

}  // namespace tallyrun::ed25519
