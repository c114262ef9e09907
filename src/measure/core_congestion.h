// The edges are supposed to be the only bottlenecks. This is the circuit breaker (RFC 8085) for a path
// that stays overloaded although both of its edges are fine.
//
// An overloaded path's queue grows, and then drops datagrams. A longer delay alone is a new route, and loss
// alone is a bad line, unless it is heavy. Sending less would cure neither.
#pragma once

#include <utility>

#include "measure/path.h"

namespace tallyrun::measure {

class CoreCongestion {
 public:
  // `loss_ambient`: what paths lose anyway. Random loss is not congestion.
  void on_result(const EchoedProbe& result, bool edges_fine, double loss_ambient, Duration queue_tolerated) {
    queue_ = std::min(queue_, result.queue);
    received_ += result.received;
    lost_ += result.lost;
    if (result.sent - judged_ < kVerdictSpan) return;

    const double tolerated = queue_ > queue_tolerated / 2 ? kLossTolerated : kLossToleratedWithoutQueue;
    const bool losing = lost_ >= kLostMin && lost_ > (received_ + lost_) * (tolerated + 2 * loss_ambient);
    const bool growing =
        queue_ > std::exchange(queue_before_, queue_) + queue_tolerated / 2 && queue_ > queue_tolerated;
    edges_fine && (losing || growing) ? yield() : recover();
    judged_ = result.sent;
    queue_ = Duration::max();
    received_ = lost_ = 0;
  }

  bool congested() const { return part_to_send_ < 1; }
  double part_to_send() const { return part_to_send_; }

 private:
  static constexpr Duration kVerdictSpan = 240ms;  // most paths are probed only once a heartbeat
  static constexpr int kVerdictsToTrip = 4;
  static constexpr double kLostMin = 3;
  static constexpr double kLossTolerated = 0.04, kLossToleratedWithoutQueue = 0.3;
  // Some is always sent, or nothing would show that the path has recovered.
  static constexpr double kPartMin = 0.02;
  static constexpr double kBackOff = 0.8;  // of what arrived, so that the path's queue drains
  // Each good verdict in a row adds this to the growth, since a trial that fails makes some blocks late.
  static constexpr double kGrowthStep = 0.01;
  static constexpr int kGrowthStepsMax = 20;

  void yield() {
    good_verdicts_ = 0;
    if (++bad_verdicts_ < (congested() ? 1 : kVerdictsToTrip)) return;
    const double arrived = (received_ + 1) / (received_ + lost_ + 1);
    part_to_send_ = std::max(kPartMin, part_to_send_ * arrived * kBackOff);
  }
  void recover() {
    bad_verdicts_ = 0;
    good_verdicts_ = std::min(good_verdicts_ + 1, kGrowthStepsMax);
    part_to_send_ = std::min(1.0, part_to_send_ * (1 + kGrowthStep * good_verdicts_));
  }

  double part_to_send_ = 1;
  int bad_verdicts_ = 0, good_verdicts_ = 0;
  Instant judged_ = kLongAgo;
  Duration queue_ = Duration::max(), queue_before_{};
  double received_ = 0, lost_ = 0;
};

}  // namespace tallyrun::measure
