#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::net {

// The kernel stamps datagrams by the wall clock, which can step. This turns the stamps into Instants.
// After a step it ignores them until the socket has been emptied of those from before.
class ArrivalClock {
 public:
  // Call after each read from the socket, with both clocks read together.
  void on_read(Instant now, Duration wall_now, bool emptied) {
    const Duration offset = wall_now - now.time_since_epoch();
    if (was_emptied_) {
      stepped_ = false;
      earliest_ = now_ - kReadTime;
    }
    stepped_ |= std::chrono::abs(offset - offset_) > kStepMin;
    offset_ = offset;
    now_ = now;
    was_emptied_ = emptied;
  }

  // For a datagram of the latest read.
  Instant arrival(Duration wall_stamp) const {
    return stepped_ ? now_ : std::clamp(Instant{wall_stamp - offset_}, earliest_, now_);
  }

 private:
  // Slewing moves both clocks alike, so any change in their offset beyond the noise of reading is a step.
  static constexpr Duration kStepMin = 200us;
  // A datagram may be stamped a little before the read that did not find it returns.
  static constexpr Duration kReadTime = 50ms;

  Duration offset_{};
  Instant now_ = kLongAgo;
  Instant earliest_ = kLongAgo;
  bool was_emptied_ = false;
  bool stepped_ = false;
};

}  // namespace tallyrun::net
