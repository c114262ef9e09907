// Time is monotonic and always passed in, so a clock step changes nothing and a simulator can own it.
#pragma once

#include <chrono>

namespace tallyrun {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

inline constexpr Instant kNever = Instant::max();
// Before everything, yet safe to subtract from any real instant.
inline constexpr Instant kLongAgo = Instant{} - 24h * 365;

constexpr double to_seconds(Duration span) { return static_cast<double>(span.count()) * 1e-9; }
constexpr Duration from_seconds(double seconds) {
  return Duration{static_cast<Duration::rep>(seconds * 1e9)};
}
constexpr Duration scaled(Duration span, double factor) { return from_seconds(to_seconds(span) * factor); }
constexpr double ratio(Duration part, Duration whole) { return to_seconds(part) / to_seconds(whole); }

}  // namespace tallyrun
