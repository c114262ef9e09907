// The part of a link's capacity to restart from after a queue.
//
// Bursts overflow a shallow buffer well below the capacity. If the rate that we asked for was too much
// although the link carries more, then we aim that much lower, and lower still while it does not help.
// Each queue that loses nothing lets us aim a little higher again.
#pragma once

#include "measure/overload_detector.h"

namespace tallyrun::measure {

class Aim {
 public:
  // With a buffer that is deep enough.
  static constexpr double kHighest = 0.99;

  // `asked`: our rate when the overload began, as a part of the capacity.
  void on_first(const Overload& overload, double asked, const LinkTuning& tuning, Instant now) {
    if (overload.loss > 0) overflowed_at_ = now;
    take(std::min(kHighest, overload.loss > 0 ? asked - tuning.overshoot : part_ + 0.01), overload, now);
  }

  void on_further(const Overload& overload, const LinkTuning& tuning, Instant now) {
    if (overload.loss > 0) overflowed_at_ = now;
    if (now - taken_at_ < 2 * tuning.reaction) return;
    const bool in_vain =
        overload.loss > 0 || overload.stretch.queue >= std::max(queue_then_, 3 * tuning.queue_tolerated);
    take(in_vain ? part_ - std::clamp(overload.loss / 2, 0.01, 0.05) : part_, overload, now);
  }

  void start_afresh() { part_ = kHighest; }

  double part() const { return part_; }
  Instant overflowed_at() const { return overflowed_at_; }

 private:
  static constexpr double kLowest = 0.85;

  void take(double part, const Overload& overload, Instant now) {
    part_ = std::max(part, kLowest);
    taken_at_ = now;
    queue_then_ = overload.stretch.queue;
  }

  double part_ = 1;
  Instant taken_at_ = kLongAgo;
  Duration queue_then_{};
  Instant overflowed_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
