// The part of its uplink that a host can fill. One that is short of CPU wakes late, and meanwhile the link
// stands idle although there is work for it. That time is lost as surely as if the link were narrower.
#pragma once

#include "measure/meter.h"

namespace tallyrun::measure {

class DutyCycle {
 public:
  void on_busy(Duration span, Instant now) { busy_.add(to_seconds(span), now); }
  void on_overslept(Duration span, Instant now) { overslept_.add(to_seconds(span), now); }

  double value(Instant now) const {
    const Rate busy = busy_.rate(now) + kPresumedBusy;
    return busy / (busy + overslept_.rate(now));
  }

 private:
  static constexpr Duration kMemory = 1s;
  // Seconds a second. So one late wake-up says little about a link that is hardly used.
  static constexpr Rate kPresumedBusy{0.1};

  Meter busy_{kMemory}, overslept_{kMemory};
};

}  // namespace tallyrun::measure
