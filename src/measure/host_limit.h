// A slow disk or CPU is a smaller downlink. It shows as a wait that no block escapes.
#pragma once

#include <optional>

#include "base/rate.h"

namespace tallyrun::measure {

class HostLimit {
 public:
  // About one heartbeat's worth.
  struct Period {
    std::optional<Duration> wait_least;  // of its blocks, from whole to stored
    Rate accepted;
    Rate downlink;
    bool blind = false;  // the process has just woken, so a wait says nothing
  };

  Rate rate() const { return rate_; }

  void on_period(const Period& period, Duration round_trip_max, Instant now) {
    if (period.wait_least > round_trip_max / 3 && !period.blind) {
      if (now - lowered_at_ > kMemory) began_at_ = now;
      lowered_at_ = now;
      const double drain = std::min(0.3, ratio(*period.wait_least, 10 * round_trip_max));
      rate_ = std::max(period.accepted * (1 - drain), std::min(rate_, period.downlink) * 0.7);
      return;
    }
    // No wait at all suggests that it was only a stall. A slow host is soon back, and is then not believed.
    const bool is_clear = period.wait_least && *period.wait_least < round_trip_max / 20;
    const bool is_forgiven = is_clear && now - began_at_ < kStallMax && now - forgiven_at_ > kMemory;
    if (is_forgiven) forgiven_at_ = now;
    rate_ = rate_ < period.downlink && !is_forgiven ? rate_ * (is_clear ? 1.2 : 1.04) : kUnlimited;
  }

 private:
  static constexpr Duration kStallMax = 2s;
  static constexpr Duration kMemory = 5s;

  Rate rate_ = kUnlimited;
  Instant began_at_ = kLongAgo, lowered_at_ = kLongAgo, forgiven_at_ = kLongAgo;
};

}  // namespace tallyrun::measure
