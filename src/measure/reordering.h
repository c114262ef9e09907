// A datagram that was overtaken is missing until it comes. On a path that reorders some always are, and they
// must neither pass for lost nor be fetched again.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::measure {

// Of a series of changes in the number of missing datagrams, only what passes its last peak is a loss.
class NewLosses {
 public:
  double of(double missed) {
    const double lost = missed - came_late_;
    // One that comes very late makes up for others only for a while.
    came_late_ = std::max(0.0, -lost) * kKept;
    return std::max(0.0, lost);
  }

 private:
  static constexpr double kKept = 0.98;

  double came_late_ = 0;
};

// By how much datagrams are overtaken, from the delays of the probes on the paths where that happens.
class ReorderingDepth {
 public:
  void on_overtaken(MemberId from) { sender_ = from; }
  // `delay`: beyond the path's least, and the queue on our downlink.
  void on_probe(MemberId from, Duration delay, Instant now) {
    if (from != sender_ || delay <= value(now)) return;
    depth_ = delay;
    seen_at_ = now;
  }
  Duration value(Instant now) const { return scaled(depth_, std::exp(-ratio(now - seen_at_, kMemory))); }

 private:
  static constexpr Duration kMemory = 5s;

  std::optional<MemberId> sender_;  // the latest
  Duration depth_{};
  Instant seen_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
