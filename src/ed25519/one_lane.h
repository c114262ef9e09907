// The curve's arithmetic on any processor.
#pragma once

#include "ed25519/evaluate.h"

namespace tallyrun::ed25519 {

class OneLane {
 public:
  using Word = std::uint64_t;
  using Limbs = std::array<Word, 5>;
  static constexpr std::size_t kCount = 1;
  // A product's limbs barely pass 2^51, and a factor's may reach 2^54.
  static constexpr unsigned kProductBits = 51;

  static const Words& load(const std::array<const Words*, 1>& numbers) { return *numbers[0]; }
  static const Limbs& factor(const Limbs& limbs) { return limbs; }

  [[gnu::always_inline]] static Limbs product(const Limbs& left, const Limbs& right) {
    const auto [a0, a1, a2, a3, a4] = left;
    const auto [b0, b1, b2, b3, b4] = right;
    const Word c1 = 19 * b1, c2 = 19 * b2, c3 = 19 * b3, c4 = 19 * b4;
    return narrowed(Wide{a0} * b0 + Wide{a1} * c4 + Wide{a2} * c3 + Wide{a3} * c2 + Wide{a4} * c1,
                    Wide{a0} * b1 + Wide{a1} * b0 + Wide{a2} * c4 + Wide{a3} * c3 + Wide{a4} * c2,
                    Wide{a0} * b2 + Wide{a1} * b1 + Wide{a2} * b0 + Wide{a3} * c4 + Wide{a4} * c3,
                    Wide{a0} * b3 + Wide{a1} * b2 + Wide{a2} * b1 + Wide{a3} * b0 + Wide{a4} * c4,
                    Wide{a0} * b4 + Wide{a1} * b3 + Wide{a2} * b2 + Wide{a3} * b1 + Wide{a4} * b0);
  }

  [[gnu::always_inline]] static Limbs square(const Limbs& limbs) {
    const auto [a0, a1, a2, a3, a4] = limbs;
    const Word d0 = 2 * a0, d1 = 2 * a1, d2 = 2 * a2, d3 = 2 * a3, c3 = 19 * a3, c4 = 19 * a4;
    return narrowed(
        Wide{a0} * a0 + Wide{d1} * c4 + Wide{d2} * c3, Wide{d0} * a1 + Wide{d2} * c4 + Wide{a3} * c3,
        Wide{d0} * a2 + Wide{a1} * a1 + Wide{d3} * c4, Wide{d0} * a3 + Wide{d1} * a2 + Wide{a4} * c4,
        Wide{d0} * a4 + Wide{d1} * a3 + Wide{a2} * a2);
  }

 private:
  using Wide = __uint128_t;

  [[gnu::always_inline]] static Limbs narrowed(Wide t0, Wide t1, Wide t2, Wide t3, Wide t4) {
    const auto low = [](Wide t) { return static_cast<Word>(t) & kLimbMask; };
    const auto high = [](Wide t) { return static_cast<Word>(t >> 51); };
    return carried(Limbs{low(t0) + 19 * high(t4), low(t1) + high(t0), low(t2) + high(t1), low(t3) + high(t2),
                         low(t4) + high(t3)});
  }
};

using LanesOfThisFile = OneLane;  // see eight_lanes.h

}  // namespace tallyrun::ed25519
