#pragma once

#include "base/rate.h"

namespace tallyrun::multicast {

// A debt of bytes that is paid off at a rate. Idle time earns credit, but only up to a bound.
class Pacer {
 public:
  void set_rate(Rate rate, Duration credit, Instant now) {
    charge(0, now);
    rate_ = rate;
    credit_ = credit;
  }
  void charge(double bytes, Instant now) {
    debt_ = debt(now) + bytes;
    at_ = now;
  }

  Rate rate() const { return rate_; }
  double debt(Instant now) const {
    return std::max(debt_ - rate_.bytes_in(now - at_), -rate_.bytes_in(credit_));
  }
  // When the debt is down to `bytes`.
  Instant clear_at(double bytes = 0) const { return at_ + rate_.time_for(debt_ - bytes); }

 private:
  Rate rate_;
  Duration credit_{};
  double debt_ = 0;
  Instant at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
