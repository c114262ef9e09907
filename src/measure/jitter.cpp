#include "measure/jitter.h"

#include <algorithm>
#include <utility>

namespace tallyrun::measure {
namespace {

// The samples that each mean remembers.
constexpr int kDelayMemory = 8, kZigzagMemory = 32;
// One stall of a host is no jitter, so a zigzag counts only up to a few times the mean, or this.
constexpr Duration kZigzagBelieved = 4ms;
constexpr int kZigzagsBelieved = 4;
// A zigzag is about half a standard deviation. Delays cannot be negative, so noise also lifts their mean.
constexpr int kZigzagsOfNoise = 4, kZigzagsUsual = 5;
// In tolerated queues, beyond the noise. A longer delay that is so steady is somebody else's queue.
constexpr int kOffsetMax = 3;

}  // namespace

Duration Jitter::filter(Duration delay, bool on_trial) {
  const Duration step = delay - std::exchange(last_, delay);
  const Duration before = std::exchange(step_, step);
  const Duration turn = std::max({std::min(step, -before), std::min(-step, before), Duration{}});
  if (!on_trial) {
    samples_ = std::min(samples_ + 1, kZigzagMemory);
    zigzag_ += (std::min(turn, std::max(kZigzagsBelieved * zigzag_, kZigzagBelieved)) - zigzag_) / samples_;
  }
  mean_ += (delay - mean_) / kDelayMemory;
  offset_ = std::min(offset_, mean_);
  return delay - std::min(delay, usual());
}

Duration Jitter::usual() const { return std::max(offset_ + zigzag_, kZigzagsUsual * zigzag_); }

Duration Jitter::noise() const { return kZigzagsOfNoise * zigzag_; }

void Jitter::limit_to(Duration most) {
  zigzag_ = std::min(zigzag_, most / (kZigzagsUsual + kZigzagsOfNoise));
}

bool Jitter::absorb(Duration queue_tolerated) {
  if (std::max(mean_, last_) > kOffsetMax * queue_tolerated + noise()) return false;
  offset_ = mean_;
  return true;
}

}  // namespace tallyrun::measure
