// Multiples of one point, with which multiplying it takes 25 doublings in place of 253: the signed comb of
// Hamburg, "Fast and compact elliptic-curve cryptography" (2012), 3.3.
//
// An odd number is a sum of 260 terms ±2^i. Write their signs in ten rows of 26. The terms of one column are
// those of the first column, doubled as often as its number says, and a table has their sum for each choice
// of signs.
#pragma once

#include <vector>

#include "ed25519/point.h"

namespace tallyrun::ed25519 {

inline constexpr unsigned kRows = 10, kColumns = 26;

// Each of its tables covers `kTeeth` rows. More teeth take fewer additions, and far more memory.
template <unsigned kTeeth>
class Comb {
  // Only sums whose last term is positive are kept. The others are their negatives.
  static constexpr unsigned kTables = kRows / kTeeth, kEntries = 1 << (kTeeth - 1);

 public:
  struct Columns {
    std::array<std::array<std::pair<const Addend*, bool>, kTables>, kColumns> terms;
    const Addend* excess = nullptr;  // by which an even factor was made odd

    Point add_to(Point sum, unsigned column) const {
      for (const auto& [entry, negated] : terms[column]) sum = sum.plus(*entry, negated);
      return column == 0 && excess != nullptr ? sum.plus(*excess, true) : sum;
    }
  };

  explicit Comb(const Point& point) {
    std::vector<Point> powers;  // for each row, its first term and twice that
    for (Point power = point; powers.size() < 2 * kRows;) {
      for (unsigned column = 0; column < kColumns; ++column, power = power.doubled()) {
        if (column < 2) powers.push_back(power);
      }
    }
    std::array<Addend, 2 * kRows> terms;
    to_addends(powers, terms);
    point_ = terms[0];

    std::vector<Point> sums;
    for (unsigned first = 0; first < kRows; first += kTeeth) {
      Point sum;
      for (unsigned tooth = 0; tooth < kTeeth; ++tooth)
        sum = sum.plus(terms[2 * (first + tooth)], tooth + 1 < kTeeth);
      const std::size_t table = sums.size();
      sums.push_back(sum);
      for (unsigned signs = 1; signs < kEntries; ++signs) {
        const unsigned last_turned = std::countr_zero(signs);
        sums.push_back(sums[table + (signs & (signs - 1))].plus(terms[2 * (first + last_turned) + 1]));
      }
    }
    to_addends(sums, entries_);
  }

  // The entries whose sum, with each column doubled as often as its number says, is `factor` times the point.
  // They start on their way into the processor's cache, where they rarely are. `factor` must be below 2^255.
  Columns select(const Words& factor) const {
    Columns columns;
    for (unsigned table = 0; table < kTables; ++table) {
      std::array<unsigned, kColumns> signs{};
      for (unsigned tooth = 0; tooth < kTeeth; ++tooth) {
        const std::uint64_t row = signs_of_row(factor, table * kTeeth + tooth);
        for (unsigned column = 0; column < kColumns; ++column) signs[column] |= (row >> column & 1) << tooth;
      }
      for (unsigned column = 0; column < kColumns; ++column) {
        const bool negated = signs[column] < kEntries;
        const Addend& entry =
            entries_[table * kEntries + (negated ? ~signs[column] : signs[column]) % kEntries];
        __builtin_prefetch(&entry), __builtin_prefetch(&entry.product.back());
        columns.terms[column][table] = {&entry, negated};
      }
    }
    if (factor[0] % 2 == 0) columns.excess = &point_;
    return columns;
  }

 private:
  // The signs are the bits of half the factor, and the last is always a plus.
  static std::uint64_t signs_of_row(const Words& factor, unsigned row) {
    const std::array words{factor[0], factor[1], factor[2], factor[3],
                           std::uint64_t{1} << kRows * kColumns % 64};
    const unsigned first = row * kColumns + 1;
    return static_cast<std::uint64_t>((__uint128_t{words[first / 64 + 1]} << 64 | words[first / 64]) >>
                                      first % 64);
  }

  std::array<Addend, kTables * kEntries> entries_;
  Addend point_;
};

}  // namespace tallyrun::ed25519
