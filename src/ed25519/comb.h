// Multiples of one point, with which multiplying it takes 25 doublings in place of 253: the signed comb of
// Hamburg, "Fast and compact elliptic-curve cryptography" (2012), 3.3.
//
// An odd number is a sum of 260 terms ±2^i. Write their signs in ten rows of 26. The terms of one column are
// those of the first column, doubled as often as its number says, and a table has their sum for each choice
// of signs.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace tallyrun::ed25519 {

static_assert(std::endian::native == std::endian::little);

// A number below 2^256, lowest word first, as it is on the wire.
using Words = std::array<std::uint64_t, 4>;

// A point that is ready to be added: y + x, y - x and 2dxy. It starts as the neutral point.
struct Addend {
  std::array<Words, 2> sum_and_difference{Words{1}, Words{1}};
  Words product{};
};

inline constexpr unsigned kRows = 10, kColumns = 26;

// Each of its tables covers `kTeeth` rows. More teeth take fewer additions, and far more memory.
template <unsigned kTeeth>
struct Comb {
  // Only sums whose last term is positive are kept. The others are their negatives.
  static constexpr unsigned kTables = kRows / kTeeth, kEntries = 1 << (kTeeth - 1);

  // `encoding` must be that of a point.
  explicit Comb(const Words& encoding);

  std::array<Addend, kTables * kEntries> entries;
  // What was added to make a factor odd, by the factor's last bit: the point, or nothing.
  std::array<Addend, 2> excess;
};

inline constexpr unsigned kKeyTeeth = 5, kBaseTeeth = 10;
using KeyComb = Comb<kKeyTeeth>;    // 3 kB
using BaseComb = Comb<kBaseTeeth>;  // 49 kB, which all keys share

const BaseComb& base_comb();

}  // namespace tallyrun::ed25519
