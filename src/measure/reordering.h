// A datagram that was overtaken is missing until it comes. On paths that reorder some always are, and they
// must neither pass for lost nor be fetched again.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "measure/meter.h"

namespace tallyrun::measure {

class Reordering {
 public:
  // `missed` is negative for one that has come after all.
  void on_datagrams(std::uint32_t count, int missed) {
    missing_ += missed;
    datagrams_ += count;
    overtaken_ += missed < 0 ? 1 : 0;
  }
  // A probe on a path that reorders was so much later than the link's queue explains.
  void on_delay(Duration delay) { depth_ = std::max(depth_, delay); }

  // Once a heartbeat. Returns how many more are lost: where paths reorder, only as many as were missing at
  // the last call too.
  std::int64_t take_lost(Instant now) {
    depth_ = scaled(depth_, std::exp(-ratio(now - std::exchange(taken_, now), kMemory)));
    datagram_rate_.add_since_last(std::exchange(datagrams_, 0), now);
    overtaken_rate_.add_since_last(std::exchange(overtaken_, 0), now);
    is_common_ = overtaken_rate_.rate(now) > datagram_rate_.rate(now) * kNoticeable;
    const std::int64_t before = std::exchange(missing_before_, missing_);
    const std::int64_t more = std::max(lost_, is_common_ ? std::min(before, missing_) : missing_) - lost_;
    // Those that came very late make up for others only for a while.
    lost_ += more - std::max<std::int64_t>(0, lost_ - missing_) / kLateKept;
    return more;
  }

  // That arrive in a second.
  Rate datagrams(Instant now) const { return datagram_rate_.rate(now); }
  // By how much a datagram may be overtaken; zero while the paths keep them in order.
  Duration depth() const { return is_common_ ? depth_ : 0s; }

 private:
  static constexpr Duration kMemory = 5s;
  static constexpr double kNoticeable = 0.005;  // below it, fetching them again costs little
  static constexpr int kLateKept = 8;

  double datagrams_ = 0, overtaken_ = 0;  // since they were last metered
  Meter datagram_rate_{kMemory}, overtaken_rate_{kMemory};
  bool is_common_ = false;
  Duration depth_{};
  Instant taken_ = kLongAgo;
  std::int64_t missing_ = 0, missing_before_ = 0, lost_ = 0;
};

}  // namespace tallyrun::measure
