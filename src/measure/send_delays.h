// A probe bears the time at which it was written, but a host that is short of CPU may send it much later.
// The peer then sees a delay that was on no link. This remembers by how much, until the echoes have come.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace tallyrun::measure {

class SendDelays {
 public:
  // All that was written since `began` has left by `now`.
  void on_sent(Instant began, Instant now) {
    if (now - began <= kUsual) return;
    if (turns_.size() == kTurnsMax) turns_.pop_front();
    turns_.push_back({began, now - kUsual});
  }

  // The longest that a probe of that time may have waited here, beyond the usual.
  Duration of(Instant written) const {
    const auto turn = std::partition_point(turns_.begin(), turns_.end(),
                                           [&](const Turn& it) { return it.ended <= written; });
    return turn != turns_.end() && turn->began <= written ? turn->ended - written : 0s;
  }

 private:
  // Sending takes time after a probe has left, too. Allowing for every turn would hide short queues.
  static constexpr Duration kUsual = 2ms;
  static constexpr std::size_t kTurnsMax = 512;

  struct Turn {
    Instant began, ended;
  };
  std::deque<Turn> turns_;
};

}  // namespace tallyrun::measure
