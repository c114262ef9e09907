#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace tallyrun::measure {

// The least delay of the last half minute or so: long enough to have seen every queue empty, and short
// enough to follow a new route, or two clocks that drift apart.
class RecentMinimum {
 public:
  void add(Duration delay, Instant now) {
    if (now - opened_ > kBucketSpan) {
      std::shift_right(buckets_.begin(), buckets_.end(), 1);
      buckets_.front() = delay;
      opened_ = now;
    }
    buckets_.front() = std::min(buckets_.front(), delay);
  }
  void raise_to(Duration least) {
    for (Duration& bucket : buckets_) bucket = std::max(bucket, least);
  }
  bool known() const { return opened_ != kLongAgo; }
  Duration value() const { return *std::min_element(buckets_.begin(), buckets_.end()); }

 private:
  static constexpr Duration kBucketSpan = 10s;
  std::array<Duration, 3> buckets_{Duration::max(), Duration::max(), Duration::max()};
  Instant opened_ = kLongAgo;
};

}  // namespace tallyrun::measure
