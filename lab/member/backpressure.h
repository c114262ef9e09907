// What the node asks of its peers, as real origins and relays would heed it. Any thread may call it.
#pragma once

#include <atomic>
#include <cmath>

#include "multicast/state/timing.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::lab::member {

class Backpressure {
 public:
  void on_report(const multicast::Report& report) {
    intake_ = report.intake;
    muted_ = report.muted;
    if (report.terms) relay_queue_ = report.terms->queue + report.terms->penalty;
  }
  void on_receipt(const multicast::RelayReceipt& receipt) { relay_queue_ = receipt.queue + receipt.penalty; }

  // Of all live streams together.
  Rate intake() const { return intake_; }
  // It wants no live chunks, and fetches all that it needs.
  bool is_muted() const { return muted_; }
  // The factor by which its queue cuts what it is given to relay. See multicast/origin/routes.h.
  double relay_factor() const {
    const multicast::Timing timing;
    const Duration excess = relay_queue_.load() - timing.relay_queue_target();
    return std::exp(-std::clamp(ratio(excess, timing.trips(2, 3)), 0.0, kExponentMax));
  }

 private:
  static constexpr double kExponentMax = 6;

  std::atomic<Rate> intake_ = kUnlimited;
  std::atomic<bool> muted_ = false;
  std::atomic<Duration> relay_queue_{};
};

}  // namespace tallyrun::lab::member
