// Notices other traffic on our link. TCP keeps a queue full however far we yield. Once we have yielded enough
// to drain a queue twice over, it is not ours, and we hold on to half of the link.
#pragma once

#include "measure/overload_detector.h"

namespace tallyrun::measure {

class CrossTraffic {
 public:
  void on_clear(Rate capacity, Duration span) {
    alone_ = std::max(capacity, alone_ * (1 - std::min(ratio(span, kMemory), kFadeMax)));
  }

  void on_overload(const Overload& overload, bool is_first) {
    // Loss on this scale is our own doing: the link is smaller than we remember.
    if (overload.loss > 0 && holds_queue()) alone_ = alone_ * kBackOff;
    if (is_first || (overload.loss > 0 && holds_queue())) yielded_ = queue_peak_ = {};
    queue_peak_ = std::max(queue_peak_, overload.stretch.queue);
  }

  // `span`: how much shorter the queue would have become by our yielding, had it been our own.
  void on_yielded(Duration span) { yielded_ += span; }

  bool holds_queue() const { return yielded_ > 2 * queue_peak_ + kNoise; }
  Rate our_part() const { return alone_ / 2; }

 private:
  static constexpr Duration kMemory = 60s, kNoise = 20ms;
  static constexpr double kFadeMax = 0.01;  // in one sample, however long
  static constexpr double kBackOff = 0.7;   // as CUBIC does

  Rate alone_;  // what the link carried before anyone else's traffic kept its queue full
  Duration queue_peak_{}, yielded_{};
};

}  // namespace tallyrun::measure
