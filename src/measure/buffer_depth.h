#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace tallyrun::measure {

// How much a link's buffer can be trusted to hold. While nothing is lost, that is what most buffers hold.
// Otherwise it is the longest queue that has stood in it since it last overflowed. One or two long delays
// prove nothing, since the host may have caused them.
class BufferDepth {
 public:
  void on_sample(Duration queue, Instant overflowed_at) {
    if (std::exchange(overflowed_at_, overflowed_at) != overflowed_at) known_ = {};
    queues_ = {queues_[1], queues_[2], queue};
    known_ = std::max(known_, *std::min_element(queues_.begin(), queues_.end()));
  }
  void on_loss(Instant now) { lost_at_ = now; }

  Duration known() const { return known_; }
  Duration trusted(Instant now) const { return now - lost_at_ < kMemory ? known_ : std::max(known_, kUsual); }

 private:
  static constexpr std::size_t kSamplesToStand = 3;
  static constexpr Duration kUsual = 35ms;
  static constexpr Duration kMemory = 2min;  // so a shallow buffer is tried too seldom to show in the p99

  std::array<Duration, kSamplesToStand> queues_{};
  Duration known_{};
  Instant overflowed_at_ = kLongAgo, lost_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
