// The curve's arithmetic with AVX2, which multiplies four pairs of 32 bits at once. Each limb is split in two
// for that, as in Bernstein, "Curve25519" (2006), 4. eight_lanes.h explains the pragmas.
#pragma once

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>

#include "ed25519/equation.h"

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC push_options
#pragma GCC target("avx2")
#endif

#include "ed25519/evaluate.h"

namespace tallyrun::ed25519 {

class FourLanes {
 public:
  using Word [[gnu::vector_size(32)]] = std::uint64_t;
  using Limbs = std::array<Word, 5>;
  static constexpr std::size_t kCount = 4;
  // A product's first limb is the largest. It sums 124.5 products of 52 bits, and a little more.
  static constexpr unsigned kProductBits = 59;

  // Transposes.
  [[gnu::always_inline]] static std::array<Word, 4> load(const std::array<const Words*, 4>& numbers) {
    const auto a = __builtin_bit_cast(Word, *numbers[0]), b = __builtin_bit_cast(Word, *numbers[1]);
    const auto c = __builtin_bit_cast(Word, *numbers[2]), d = __builtin_bit_cast(Word, *numbers[3]);
    const Word low_even = __builtin_shufflevector(a, c, 0, 1, 4, 5),
               low_odd = __builtin_shufflevector(b, d, 0, 1, 4, 5);
    const Word high_even = __builtin_shufflevector(a, c, 2, 3, 6, 7),
               high_odd = __builtin_shufflevector(b, d, 2, 3, 6, 7);
    return {__builtin_shufflevector(low_even, low_odd, 0, 4, 2, 6),
            __builtin_shufflevector(low_even, low_odd, 1, 5, 3, 7),
            __builtin_shufflevector(high_even, high_odd, 0, 4, 2, 6),
            __builtin_shufflevector(high_even, high_odd, 1, 5, 3, 7)};
  }

  [[gnu::always_inline]] static Limbs factor(const Limbs& limbs) { return carried(limbs); }

  // Not inlined, or one addition of points would not fit in the processor's cache of decoded instructions.
  [[gnu::noinline]] static Limbs product(const Limbs& left, const Limbs& right) {
    // The halves of `right`, after the same times 19: what wraps around takes those.
    std::array<Word, 20> b;
#pragma GCC unroll 10
    for (std::size_t j = 0; j < 10; ++j) b[10 + j] = half(right, j), b[j] = times(b[10 + j], Word{} + 19);

    std::array<Word, 10> sums{};
#pragma GCC unroll 10
    for (std::size_t i = 0; i < 10; ++i) {
      const Word a = half(left, i), twice = a + a;  // two upper halves meet one bit above their place
#pragma GCC unroll 10
      for (std::size_t place = 0; place < 10; ++place) {
        sums[place] += times(i % 2 == 1 && place % 2 == 0 ? twice : a, b[10 + place - i]);
        asm("" : "+x"(sums[place]));  // or the compiler multiplies all first, and runs out of registers
      }
    }
    Limbs limbs;
#pragma GCC unroll 5
    for (std::size_t i = 0; i < 5; ++i) {
      const Word carry = i == 0 ? times_19(sums[9] >> 25) : sums[2 * i - 1] >> 25;
      limbs[i] = sums[2 * i] + (sums[2 * i + 1] << 26 & kLimbMask) + carry;
    }
    return limbs;
  }
  [[gnu::always_inline]] static Limbs square(const Limbs& a) { return product(a, a); }

 private:
  // The lower 26 bits of a limb, or its upper 25.
  [[gnu::always_inline]] static Word half(const Limbs& limbs, std::size_t index) {
    return index % 2 == 0 ? limbs[index / 2] & ((1 << 26) - 1) : limbs[index / 2] >> 26;
  }
  [[gnu::always_inline]] static Word times(Word a, Word b) {
    return reinterpret_cast<Word>(
        _mm256_mul_epu32(reinterpret_cast<__m256i>(a), reinterpret_cast<__m256i>(b)));
  }
};

using LanesOfThisFile = FourLanes;  // see eight_lanes.h

}  // namespace tallyrun::ed25519

#ifdef __clang__
#pragma clang attribute pop
#else
#pragma GCC pop_options
#endif

#endif
