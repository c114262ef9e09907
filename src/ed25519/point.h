// Points of the curve -x² + y² = 1 + dx²y², one in each lane, with the formulas of RFC 8032, 5.1.4. Those
// hold for any points, so all lanes take the same steps.
#pragma once

#include <span>

#include "ed25519/comb.h"
#include "ed25519/field.h"

namespace tallyrun::ed25519 {

// In extended coordinates. It starts as the neutral point.
template <typename Lanes>
struct Point {
  using Number = Field<Lanes>;
  using Word = typename Lanes::Word;

  Number x = 0, y = 1, z = 1, t = 0;

  void redouble() {
    const Number a = x.squared(), b = y.squared(), c = z.squared();
    const Number h = a + b, g = a - b;
    complete(h - (x + y).squared(), c + c + g, g, h);
  }

  // Subtracts in the lanes where `negated` is 1. Negating swaps two pairs of values.
  void add(const std::array<const Addend*, Lanes::kCount>& addends, const Word& negated) {
    const auto swaps = lanes_of(negated);
    std::array<const Words*, Lanes::kCount> sums, differences, products;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < Lanes::kCount; ++lane) {
      sums[lane] = &addends[lane]->sum_and_difference[swaps[lane]];
      differences[lane] = &addends[lane]->sum_and_difference[1 - swaps[lane]];
      products[lane] = &addends[lane]->product;
    }
    const Number a = (y - x).times(Lanes::load(differences)), b = (y + x).times(Lanes::load(sums));
    const Number c = t.times(Lanes::load(products));
    const Number less = z + z - c, more = z + z + c;
    complete(b - a, less.unless(negated, more), more.unless(negated, less), b + a);
  }

  // These two need z = 1.
  typename Number::Packed encode() const {
    typename Number::Packed encoding = y.words();
    encoding[3] |= x.words()[0] << 63;
    return encoding;
  }
  // Zero for the eight points with which anybody could sign. Those of order 1, 2 or 4 lie on an axis, and
  // doubling one of order 8 gives y = 0.
  Number zero_if_small_order() const { return t * (x.squared(1) + y.squared(1)); }

 private:
  [[gnu::always_inline]] void complete(const Number& e, const Number& f, const Number& g, const Number& h) {
    x = e * f;
    t = e * h;
    y = g * h;
    z = g * f;
  }
};

// Makes every z 1, with one inversion for all. Montgomery's trick: the inverse of a product, times all
// factors but one, is the inverse of that one. Meanwhile each t holds the product of the z before it.
template <typename Lanes>
void normalize(std::span<Point<Lanes>> points) {
  Field<Lanes> product = 1;
  for (Point<Lanes>& point : points) {
    point.t = product;
    product = product * point.z;
  }
  Field<Lanes> inverse = product.inverse();
  for (std::size_t index = points.size(); index-- > 0;) {
    Point<Lanes>& point = points[index];
    const Field<Lanes> scale = inverse * point.t, x = point.x * scale, y = point.y * scale;
    inverse = inverse * point.z;
    point = {x, y, 1, x * y};
  }
}

}  // namespace tallyrun::ed25519
