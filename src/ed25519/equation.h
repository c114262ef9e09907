// What a signature asserts, once its message is hashed: sB - kA is the point R, and that is not of small
// order. This is RFC 8032, 5.1.7, without the cofactor, as in libsodium.
//
// Each equation is worked out by itself. Testing a random sum of them would be faster, but it passes some
// crafted signatures only by chance, and members must agree on every one.
#pragma once

#include <bitset>
#include <span>

#include "ed25519/comb.h"

namespace tallyrun::ed25519 {

struct Equation {
  const KeyComb* minus_a = nullptr;
  Words s{}, k{};  // below 2^255
  Words r{};       // compared as bytes, so only the canonical encoding passes
  // Used if its neighbours have one too.
  const WideKeyComb* wide_minus_a = nullptr;
};

// So many share one inversion, which is then a twentieth of their work.
inline constexpr std::size_t kEquationsMax = 128;
using Verdicts = std::bitset<kEquationsMax>;

// Which of them hold.
Verdicts evaluate_in_one_lane(std::span<const Equation> equations);
Verdicts evaluate_in_four_lanes(std::span<const Equation> equations);
Verdicts evaluate_in_eight_lanes(std::span<const Equation> equations);
// Whether this processor may run those.
bool has_four_lanes();
bool has_eight_lanes();

}  // namespace tallyrun::ed25519
