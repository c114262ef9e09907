#pragma once

#include <algorithm>
#include <utility>

#include "base/rate.h"

namespace tallyrun::engine {

// A node with a faster link has to declare it.
inline constexpr Rate kUndeclaredLinkMax = Rate::megabits(10'000);

// The rate of a link, as far as memory and threads are concerned. It is the declared one, unless the link has
// clearly carried more: then it stays well ahead of the traffic, which could not otherwise rise. It never
// falls.
class LinkSize {
 public:
  LinkSize(Rate declared, Rate grown_max) : declared_{declared}, grown_max_{grown_max}, rate_{declared} {}

  // `bytes` is a running total. True if the rate has grown.
  bool on_carried(std::uint64_t bytes, Instant now) {
    if (now - counted_at_ < kSpan) return false;
    const Rate carried = Rate::of(static_cast<double>(bytes - std::exchange(counted_, bytes)),
                                  now - std::exchange(counted_at_, now));
    if (carried <= declared_ * kClearlyMore || carried * kHeadroomMin <= rate_ || rate_ >= grown_max_)
      return false;
    rate_ = std::min(carried * kHeadroom, grown_max_);
    return true;
  }

  Rate rate() const { return rate_; }

 private:
  static constexpr Duration kSpan = 500ms;
  // After a stall, the socket's backlog is read faster than the link brought it.
  static constexpr double kClearlyMore = 1.5;
  // The first is restored whenever less than the second is left.
  static constexpr double kHeadroom = 2.5, kHeadroomMin = 2;

  const Rate declared_, grown_max_;
  Rate rate_;
  std::uint64_t counted_ = 0;
  Instant counted_at_ = kLongAgo;
};

}  // namespace tallyrun::engine
