#include "ed25519/point.h"

#include <vector>

namespace tallyrun::ed25519 {
namespace {

constexpr std::uint64_t kOddX = std::uint64_t{1} << 63;

const Field& d() {
  static const Field value = (0 - Field{121665}) * Field{121666}.inverse();
  return value;
}

}  // namespace

Point Point::decode(const Words& encoding) {
  const Field y{encoding};
  const Field root = ((y.squared() - 1) * (d() * y.squared() + 1).inverse()).square_root();
  const Point point{root, y, 1, root * y};
  return root.is_odd() == (encoding[3] >= kOddX) ? point : point.negated();
}

Words Point::encode() const {
  const Field scale = z.inverse();
  Words encoding = (y * scale).words();
  if ((x * scale).is_odd()) encoding[3] |= kOddX;
  return encoding;
}

Point Point::doubled() const {
  const Field a = x.squared(), b = y.squared(), c = z.squared();
  const Field h = a + b, e = h - (x + y).squared(), g = a - b, f = c + c + g;
  return {e * f, g * h, f * g, e * h};
}

// Negating swaps two pairs of values. By index, since a branch would be guessed wrong half of the time.
Point Point::plus(const Addend& addend, bool negated) const {
  const std::size_t swap = negated ? 1 : 0;
  const Field a = (y - x) * Field{addend.sum_and_difference[1 - swap]};
  const Field b = (y + x) * Field{addend.sum_and_difference[swap]};
  const Field c = t * Field{addend.product}, twice_z = z + z;
  const std::array sides{twice_z - c, twice_z + c};
  const Field e = b - a, &f = sides[swap], &g = sides[1 - swap], h = b + a;
  return {e * f, g * h, f * g, e * h};
}

// Montgomery's trick: the inverse of a product, times all factors but one, is the inverse of that one.
void to_addends(std::span<const Point> points, std::span<Addend> addends) {
  std::vector<Field> products{1};
  for (const Point& point : points) products.push_back(products.back() * point.z);
  Field inverse = products.back().inverse();
  for (std::size_t index = points.size(); index-- > 0;) {
    const Field scale = inverse * products[index];
    inverse = inverse * points[index].z;
    const Field x = points[index].x * scale, y = points[index].y * scale;
    addends[index] = {{(y + x).words(), (y - x).words()}, ((d() + d()) * x * y).words()};
  }
}

}  // namespace tallyrun::ed25519
