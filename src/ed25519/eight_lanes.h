// The curve's arithmetic with AVX-512 IFMA, which multiplies eight pairs of 52 bits at once.
//
// Only what lies between the pragmas may use those instructions: the curve's templates, and EightLanes. All
// else that the templates include must come first. A compiler flag would also reach the standard library's
// inline functions, and the linker might then choose that copy for the whole program.
#pragma once

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>

#include "ed25519/challenge.h"
#include "ed25519/equation.h"

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512f,avx512dq,avx512ifma"))), apply_to = function)
#else
#pragma GCC push_options
#pragma GCC target("avx512f,avx512dq,avx512ifma")
#endif

#include "ed25519/evaluate.h"
#include "ed25519/sha512.h"

namespace tallyrun::ed25519 {

class EightLanes {
 public:
  using Word [[gnu::vector_size(64)]] = std::uint64_t;
  using Limbs = std::array<Word, 5>;
  static constexpr std::size_t kCount = 8;
  // A product's first limb is the largest. It sums 267 halves of 52 bits, so it barely passes 2^60.
  static constexpr unsigned kProductBits = 60;

  // Transposes. The gathering instructions are several times slower.
  [[gnu::always_inline]] static std::array<Word, 4> load(const std::array<const Words*, 8>& numbers) {
    const Word a = join(*numbers[0], *numbers[2]), b = join(*numbers[1], *numbers[3]);
    const Word c = join(*numbers[4], *numbers[6]), d = join(*numbers[5], *numbers[7]);
    const Word even_front = __builtin_shufflevector(a, b, 0, 8, 2, 10, 4, 12, 6, 14);
    const Word even_back = __builtin_shufflevector(c, d, 0, 8, 2, 10, 4, 12, 6, 14);
    const Word odd_front = __builtin_shufflevector(a, b, 1, 9, 3, 11, 5, 13, 7, 15);
    const Word odd_back = __builtin_shufflevector(c, d, 1, 9, 3, 11, 5, 13, 7, 15);
    return {__builtin_shufflevector(even_front, even_back, 0, 1, 4, 5, 8, 9, 12, 13),
            __builtin_shufflevector(odd_front, odd_back, 0, 1, 4, 5, 8, 9, 12, 13),
            __builtin_shufflevector(even_front, even_back, 2, 3, 6, 7, 10, 11, 14, 15),
            __builtin_shufflevector(odd_front, odd_back, 2, 3, 6, 7, 10, 11, 14, 15)};
  }

  // The multiplier ignores all above 52 bits.
  [[gnu::always_inline]] static Limbs factor(const Limbs& limbs) {
    Limbs factor = carried(limbs);
    factor[0] =
        multiply_add<Half::kLow>(limbs[0] & kLimbMask, limbs[4] >> 51, Word{} + 19);  // the same, sooner
    return factor;
  }

  [[gnu::always_inline]] static Limbs product(const Limbs& a, const Limbs& b) {
    return multiply<false>(a, b);
  }
  [[gnu::always_inline]] static Limbs square(const Limbs& a) { return multiply<true>(a, a); }

  static std::array<Hash, kCount> hash(const std::array<Preimage, kCount>& preimages) {
    std::array<Word, std::tuple_size_v<Preimage>> message;
    for (std::size_t index = 0; index < message.size(); ++index) {
      for (std::size_t lane = 0; lane < kCount; ++lane)
        message[index][lane] = __builtin_bswap64(preimages[lane][index]);
    }
    const auto state = sha512(message);
    std::array<Hash, kCount> hashes;
    for (std::size_t index = 0; index < state.size(); ++index) {
      for (std::size_t lane = 0; lane < kCount; ++lane)
        hashes[lane][index] = __builtin_bswap64(state[index][lane]);
    }
    return hashes;
  }

 private:
  enum class Half { kLow, kHigh };

  [[gnu::always_inline]] static Word join(const Words& front, const Words& back) {
    using Four [[gnu::vector_size(32)]] = std::uint64_t;
    return __builtin_shufflevector(__builtin_bit_cast(Four, front), __builtin_bit_cast(Four, back), 0, 1, 2,
                                   3, 4, 5, 6, 7);
  }

  // `times_19` in one instruction. The compiler would turn a plain product back into four.
  [[gnu::always_inline]] static Word wrapped(Word word) {
    Word nineteen = Word{} + 19;
    asm("" : "+v"(nineteen));
    return word * nineteen;
  }

  template <Half kHalf>
  [[gnu::always_inline]] static Word multiply_add(Word sum, Word a, Word b) {
    const auto x = reinterpret_cast<__m512i>(sum), y = reinterpret_cast<__m512i>(a),
               z = reinterpret_cast<__m512i>(b);
    return reinterpret_cast<Word>(kHalf == Half::kLow ? _mm512_madd52lo_epu64(x, y, z)
                                                      : _mm512_madd52hi_epu64(x, y, z));
  }

  // Twice `sum`, and one half of each a[i] × b[j] with i + j = kPlace. A square has each pair with i ≠ j
  // twice.
  template <bool kIsSquare, Half kHalf, int kPlace>
  [[gnu::always_inline]] static Word double_and_add(Word sum, const Limbs& a, const Limbs& b) {
    constexpr int kFirst = std::max(kPlace - 4, 0), kEnd = kIsSquare ? (kPlace + 1) / 2 : kPlace - kFirst + 1;
    if constexpr (!kIsSquare) sum += sum;
#pragma GCC unroll 5
    for (int i = kFirst; i < kEnd; ++i) sum = multiply_add<kHalf>(sum, a[i], b[kPlace - i]);
    if constexpr (kIsSquare) sum += sum;
    if constexpr (kIsSquare && kPlace % 2 == 0) sum = multiply_add<kHalf>(sum, a[kPlace / 2], a[kPlace / 2]);
    return sum;
  }

  // High halves begin at bit 52, so they count twice in the next place.
  template <bool kIsSquare, int kPlace>
  [[gnu::always_inline]] static Word place(const Limbs& a, const Limbs& b) {
    const Word high = double_and_add<kIsSquare, Half::kHigh, kPlace - 1>(Word{}, a, b);
    return double_and_add<kIsSquare, Half::kLow, kPlace>(high, a, b);
  }

  template <bool kIsSquare, int kPlace>
  [[gnu::always_inline]] static Word limb(const Limbs& a, const Limbs& b) {
    return place<kIsSquare, kPlace>(a, b) + wrapped(place<kIsSquare, kPlace + 5>(a, b));
  }

  template <bool kIsSquare>
  [[gnu::always_inline]] static Limbs multiply(const Limbs& a, const Limbs& b) {
    return {limb<kIsSquare, 0>(a, b), limb<kIsSquare, 1>(a, b), limb<kIsSquare, 2>(a, b),
            limb<kIsSquare, 3>(a, b), limb<kIsSquare, 4>(a, b)};
  }
};

// A file that included both headers would compile one width for the other's processor. This clash prevents
// it.
using LanesOfThisFile = EightLanes;

}  // namespace tallyrun::ed25519

#ifdef __clang__
#pragma clang attribute pop
#else
#pragma GCC pop_options
#endif

#endif
