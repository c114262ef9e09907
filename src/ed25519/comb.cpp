#include "ed25519/comb.h"

#include <vector>

#include "ed25519/one_lane.h"

namespace tallyrun::ed25519 {
namespace {

using Number = Field<OneLane>;

const Number& d() {
  static const Number value = (Number{0} - 121665) * Number{121666}.inverse();
  return value;
}

// RFC 8032, 5.1.3: to the power of 2^252 - 2, and perhaps times a root of -1.
Number square_root(const Number& square) {
  static const Number root_of_minus_one = Number{2}.to_ones(250).squared(3) * 8;
  const Number root = square.to_ones(251).squared();
  return root.squared().words() == square.words() ? root : root * root_of_minus_one;
}

Point<OneLane> decode(const Words& encoding) {
  const Number y{encoding};
  Number x = square_root((y.squared() - 1) * (d() * y.squared() + 1).inverse());
  if (x.words()[0] % 2 != encoding[3] >> 63) x = x * (Number{0} - 1);
  return {x, y, 1, x * y};
}

void to_addends(std::span<Point<OneLane>> points, std::span<Addend> addends) {
  normalize(points);
  std::ranges::transform(points, addends.begin(), [](const Point<OneLane>& point) {
    return Addend{{(point.y + point.x).words(), (point.y - point.x).words()},
                  ((d() + d()) * point.t).words()};
  });
}

}  // namespace

template <Shape kShape>
Comb<kShape>::Comb(const Words& encoding) {
  std::vector<Point<OneLane>> powers;  // for each row, its first term and twice that
  powers.reserve(2 * kShape.rows());
  for (Point<OneLane> power = decode(encoding); powers.size() < 2 * kShape.rows();) {
    for (unsigned column = 0; column < kShape.columns; ++column, power.redouble()) {
      if (column < 2) powers.push_back(power);
    }
  }
  std::array<Addend, 2 * kShape.rows()> terms;
  to_addends(powers, terms);
  excess[0] = terms[0];

  std::vector<Point<OneLane>> sums;
  sums.reserve(entries.size());
  for (unsigned first = 0; first < kShape.rows(); first += kShape.teeth) {
    const std::size_t table = sums.size();
    sums.emplace_back();
    for (unsigned tooth = 0; tooth < kShape.teeth; ++tooth)
      sums.back().add({&terms[2 * (first + tooth)]}, tooth + 1 < kShape.teeth ? 1 : 0);
    for (unsigned signs = 1; signs < kShape.entries(); ++signs) {
      const unsigned last_turned = std::countr_zero(signs);
      sums.push_back(sums[table + (signs & (signs - 1))]);
      sums.back().add({&terms[2 * (first + last_turned) + 1]}, 0);
    }
  }
  to_addends(sums, entries);
}

// The base point has y = 4/5 and an even x.
template <Shape kShape>
const Comb<kShape>& base_comb() {
  static const Comb<kShape> multiples{(Number{5}.inverse() * 4).words()};
  return multiples;
}

template struct Comb<kKeyShape>;
template struct Comb<kWideKeyShape>;
template const Comb<kBaseShape>& base_comb();
template const Comb<kWideBaseShape>& base_comb();

}  // namespace tallyrun::ed25519
