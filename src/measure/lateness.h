#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::measure {

// How long a datagram may wait in this host before it is looked at, on all but the worst occasions.
// It rises by steps, so a host that is always short of CPU soon shows it, and one long pause does not.
class Lateness {
 public:
  void add(Duration wait, Instant now) {
    if (now - opened_ >= kSpan) {
      value_ = worst_ > value_ ? std::min(worst_, value_ + value_ / 2 + kFirstStep)
                               : value_ - value_ / kSpansToFade;
      worst_ = {};
      opened_ = now;
    }
    worst_ = std::max(worst_, wait);
  }
  Duration value() const { return value_; }

 private:
  static constexpr Duration kSpan = 100ms;
  static constexpr Duration kFirstStep = 2ms;
  static constexpr int kSpansToFade = 64;

  Duration value_{};
  Duration worst_{};  // of this span
  Instant opened_ = kLongAgo;
};

}  // namespace tallyrun::measure
