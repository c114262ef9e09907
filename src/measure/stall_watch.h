// A link drains its queue only as fast as we yield. A queue that vanishes at once was a stall, of this
// machine or on the way, and said nothing about the link.
#pragma once

#include <utility>

#include "measure/link_sample.h"

namespace tallyrun::measure {

class StallWatch {
 public:
  // True if the queue has fallen faster since the last sample than it could have drained.
  bool has_vanished(Duration queue, const LinkTuning& tuning, Instant now) {
    const Duration fall = std::exchange(queue_last_, queue) - queue;
    const Duration elapsed = now - std::exchange(sampled_at_, now);
    return fall > elapsed * kDrainPercentMax / 100 + tuning.queue_tolerated;
  }

  // A stall looks like a link of no capacity, so an estimate may fall only so far in each reaction. This is
  // the rate that it falls from.
  Rate rate_a_reaction_ago(Rate rate, const LinkTuning& tuning, Instant now) {
    if (now - marked_at_ > tuning.reaction) {
      marked_at_ = now;
      marked_ = rate;
    }
    return marked_;
  }

 private:
  static constexpr int kDrainPercentMax = 40;  // of the time that passes: well above what we ever yield

  Duration queue_last_{};
  Instant sampled_at_ = kLongAgo;
  Rate marked_;
  Instant marked_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
