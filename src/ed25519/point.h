// Points of the curve -x² + y² = 1 + dx²y², with the formulas of RFC 8032, 5.1.4. Those hold for any points.
#pragma once

#include <span>

#include "ed25519/field.h"

namespace tallyrun::ed25519 {

// A point that is ready to be added: y + x, y - x and 2dxy.
struct Addend {
  std::array<Words, 2> sum_and_difference;
  Words product;
};

// In extended coordinates. It starts as the neutral point.
struct Point {
  Field x = 0, y = 1, z = 1, t = 0;

  // `encoding` must be that of a point.
  static Point decode(const Words& encoding);
  Words encode() const;

  Point negated() const { return {x * (0 - Field{1}), y, z, t * (0 - Field{1})}; }
  Point doubled() const;
  Point plus(const Addend& addend, bool negated = false) const;
  // One of the eight, with which anybody could sign.
  bool has_small_order() const { return doubled().doubled().x.is_zero(); }
};

// All at once, since they share one inversion.
void to_addends(std::span<const Point> points, std::span<Addend> addends);

}  // namespace tallyrun::ed25519
