#pragma once

#include <cmath>

#include "base/rate.h"

namespace tallyrun::measure {

// A recent rate: every byte counts in full when it passes, and fades with time.
class Meter {
 public:
  explicit Meter(Duration memory) : memory_{memory} {}

  // The rate stays as it is.
  void set_memory(Duration memory, Instant now) {
    add(0, now);
    bytes_ *= ratio(memory, memory_);
    memory_ = memory;
  }
  void add(double bytes, Instant now) {
    bytes_ = faded(now) + bytes;
    at_ = std::max(at_, now);
  }
  // For bytes that passed evenly since the last addition, and so have partly faded already.
  void add_since_last(double bytes, Instant now) {
    const double span = ratio(now - at_, memory_);
    add(span > 0 ? bytes * -std::expm1(-span) / span : bytes, now);
  }
  Rate rate(Instant now) const { return Rate::of(faded(now), memory_); }

 private:
  double faded(Instant now) const {
    return now <= at_ ? bytes_ : bytes_ * std::exp(-ratio(now - at_, memory_));
  }

  Duration memory_;
  double bytes_ = 0;
  Instant at_ = kLongAgo;
};

}  // namespace tallyrun::measure
