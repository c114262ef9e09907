// Works out equations (equation.h) with their combs (comb.h), one in each lane.
#pragma once

#include <algorithm>

#include "ed25519/equation.h"
#include "ed25519/point.h"

namespace tallyrun::ed25519 {

// A factor for each lane's comb, as the entries to add.
template <typename Lanes, Shape kShape>
class Multiple {
  using Word = typename Lanes::Word;
  static constexpr unsigned kTeeth = kShape.teeth, kTables = kShape.tables, kColumns = kShape.columns,
                            kRows = kShape.rows(), kEntries = kShape.entries();

 public:
  Multiple(const std::array<const Comb<kShape>*, Lanes::kCount>& combs,
           const std::array<const Words*, Lanes::kCount>& factors) {
    const auto [first, second, third, fourth] = Lanes::load(factors);
    const std::array<Word, 6> factor{first, second, third, fourth, Word{} + (1U << (kRows * kColumns - 256))};
    std::array<Word, kRows> rows;
    for (unsigned row = 0; row < kRows; ++row) rows[row] = signs_of_row(factor, row);
    for (unsigned column = kColumns; column-- > 0;) {
      for (unsigned table = 0; table < kTables; ++table) {
        Word signs{};
#pragma GCC unroll 16
        for (unsigned tooth = 0; tooth < kTeeth; ++tooth)
          signs |= (rows[table * kTeeth + tooth] >> column & 1) << tooth;
        select(terms_[column][table], combs, table, signs);
      }
    }
    for (std::size_t lane = 0; lane < Lanes::kCount; ++lane)
      excess_[lane] = &combs[lane]->excess[factors[lane]->front() % 2];
  }

  // The multiple is the sum of the columns, each doubled as often as its number says.
  void add_column(Point<Lanes>& sum, unsigned column) const {
    for (const Term& term : terms_[column]) sum.add(term.addends, term.negated);
    if (column == 0) sum.add(excess_, Word{} + 1);
  }

 private:
  struct Term {
    std::array<const Addend*, Lanes::kCount> addends;
    Word negated;
  };

  // The signs are the bits of half the factor, and the last is always a plus.
  static Word signs_of_row(const std::array<Word, 6>& factor, unsigned row) {
    const unsigned first = row * kColumns + 1, word = first / 64, shift = first % 64;
    return factor[word] >> shift | factor[word + 1] << (64 - shift);  // the shift is odd, so never 0
  }

  // The entries start on their way into the processor's cache, where they rarely are.
  static void select(Term& term, const std::array<const Comb<kShape>*, Lanes::kCount>& combs, unsigned table,
                     const Word& signs) {
    term.negated = (signs >> (kTeeth - 1)) ^ 1;
    const auto indices = lanes_of((signs ^ -term.negated) & (kEntries - 1));
    for (std::size_t lane = 0; lane < Lanes::kCount; ++lane) {
      const Addend& entry = combs[lane]->entries[table * kEntries + indices[lane]];
      __builtin_prefetch(&entry), __builtin_prefetch(&entry.product.back());
      term.addends[lane] = &entry;
    }
  }

  std::array<std::array<Term, kTables>, kColumns> terms_;
  std::array<const Addend*, Lanes::kCount> excess_;
};

// sB - kA of the first equations. Spare lanes repeat the last.
template <typename Lanes, Shape kOfBase, Shape kOfKey>
Point<Lanes> left_sides(std::span<const Equation> equations, const Comb<kOfKey>* Equation::*comb) {
  static_assert(kOfBase.columns == kOfKey.columns);
  std::array<const Comb<kOfBase>*, Lanes::kCount> base;
  std::array<const Comb<kOfKey>*, Lanes::kCount> minus_a;
  std::array<const Words*, Lanes::kCount> s, k;
  base.fill(&base_comb<kOfBase>());
  for (std::size_t lane = 0; lane < Lanes::kCount; ++lane) {
    const Equation& equation = equations[std::min(lane, equations.size() - 1)];
    minus_a[lane] = equation.*comb, s[lane] = &equation.s, k[lane] = &equation.k;
  }
  const Multiple<Lanes, kOfBase> of_base{base, s};
  const Multiple<Lanes, kOfKey> of_key{minus_a, k};

  Point<Lanes> sum;
  for (unsigned column = kOfKey.columns; column-- > 0;) {
    of_base.add_column(sum, column);
    of_key.add_column(sum, column);
    if (column > 0) sum.redouble();
  }
  return sum;
}

template <typename Lanes>
Point<Lanes> left_sides(std::span<const Equation> equations) {
  for (std::size_t lane = 0; lane < Lanes::kCount && lane < equations.size(); ++lane) {
    if (equations[lane].wide_minus_a == nullptr)
      return left_sides<Lanes, kBaseShape>(equations, &Equation::minus_a);
  }
  return left_sides<Lanes, kWideBaseShape>(equations, &Equation::wide_minus_a);
}

template <typename Lanes>
Verdicts evaluate(std::span<const Equation> equations) {
  std::array<Point<Lanes>, kEquationsMax / Lanes::kCount> points;
  const std::size_t groups = (equations.size() + Lanes::kCount - 1) / Lanes::kCount;
  for (std::size_t group = 0; group < groups; ++group)
    points.at(group) = left_sides<Lanes>(equations.subspan(group * Lanes::kCount));
  normalize<Lanes>({points.data(), groups});

  Verdicts verdicts;
  for (std::size_t group = 0, index = 0; group < groups; ++group) {
    const auto encoding = points[group].encode(), order = points[group].zero_if_small_order().words();
    for (std::size_t lane = 0; lane < Lanes::kCount && index < equations.size(); ++lane, ++index)
      verdicts[index] = in_lane(encoding, lane) == equations[index].r && in_lane(order, lane) != Words{};
  }
  return verdicts;
}

}  // namespace tallyrun::ed25519
