#pragma once

#include <algorithm>
#include <compare>

#include "base/time.h"

namespace tallyrun {

struct Rate {
  double bytes_per_second = 0;

  static constexpr Rate megabits(double per_second) { return {per_second * 125e3}; }
  static constexpr Rate megabytes(double per_second) { return {per_second * 1e6}; }
  static constexpr Rate of(double bytes, Duration span) { return {bytes / to_seconds(span)}; }

  constexpr double bytes_in(Duration span) const { return bytes_per_second * to_seconds(span); }
  // At most an hour, so that a rate of zero needs no special case.
  constexpr Duration time_for(double bytes) const {
    return bytes <= 0 ? 0s : bytes >= bytes_per_second * 3600 ? 1h : from_seconds(bytes / bytes_per_second);
  }

  constexpr auto operator<=>(const Rate&) const = default;
  constexpr Rate operator+(Rate other) const { return {bytes_per_second + other.bytes_per_second}; }
  constexpr Rate operator-(Rate other) const { return {bytes_per_second - other.bytes_per_second}; }
  constexpr Rate operator*(double factor) const { return {bytes_per_second * factor}; }
  constexpr Rate operator/(double divisor) const { return {bytes_per_second / divisor}; }
  constexpr double operator/(Rate other) const { return bytes_per_second / other.bytes_per_second; }
  constexpr Rate& operator+=(Rate other) { return *this = *this + other; }
  constexpr Rate& operator-=(Rate other) { return *this = *this - other; }
};

// More than any link carries, yet finite, so that sums and ratios stay numbers.
inline constexpr Rate kUnlimited{1e13};

}  // namespace tallyrun
