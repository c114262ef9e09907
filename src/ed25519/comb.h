// Multiples of one point, with which multiplying it takes 25 or 3 doublings in place of 253: the signed comb
// of Hamburg, "Fast and compact elliptic-curve cryptography" (2012), 3.3.
//
// An odd number below 2^n is a sum of n terms ±2^i. Write their signs in rows. The terms of one column are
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

// Each table covers `teeth` rows, and costs an addition in each column. More teeth take far more memory.
struct Shape {
  unsigned teeth = 0, tables = 0, columns = 0;

  constexpr unsigned rows() const { return teeth * tables; }
  // Only sums whose last term is positive are kept. The others are their negatives.
  constexpr unsigned entries() const { return 1 << (teeth - 1); }
};

template <Shape kShape>
struct Comb {
  static_assert(kShape.rows() * kShape.columns >= 256 && kShape.columns % 2 == 0);

  // `encoding` must be that of a point.
  explicit Comb(const Words& encoding);

  std::array<Addend, kShape.tables * kShape.entries()> entries;
  // What was added to make a factor odd, by the factor's last bit: the point, or nothing.
  std::array<Addend, 2> excess;
};

// A check takes 80 additions and 25 doublings with the narrow combs, and 58 and 3 with the wide ones.
inline constexpr Shape kKeyShape{5, 2, 26}, kBaseShape{10, 1, 26};        // 3 and 49 kB
inline constexpr Shape kWideKeyShape{8, 8, 4}, kWideBaseShape{11, 6, 4};  // 98 and 590 kB
using KeyComb = Comb<kKeyShape>;
using WideKeyComb = Comb<kWideKeyShape>;

// All keys share it. It is made when it is first needed.
template <Shape kShape>
const Comb<kShape>& base_comb();

}  // namespace tallyrun::ed25519
