// How much of this node's uplink the muted members' repairs may take while the live streams queue here.
//
// Members that come back ask for all that they can at once, and the origins take a second or two to make way.
// So they begin with their least part. But a crowded host's queue never falls, and the muted must fetch the
// live streams too. So the part grows for as long as they are held back, and shrinks otherwise.
// A single one is never held back. It asks each holder for little, and its answers would then come in bursts
// that overflow its downlink. See journal/a-region-returns.md.
#pragma once

#include "multicast/repair/holders.h"
#include "multicast/repair/laggards.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

class LaggardsShare {
 public:
  // `is_contended`: several of them wait, and the relay's queue is above its target.
  void poll(bool is_contended, Rate uplink, Duration credit, const Timing& timing, Instant now) {
    constexpr int kTripsToWholeShare = 20;
    const Duration passed = now - std::exchange(polled_at_, now);
    const double step = kRepairShare * ratio(passed, timing.trips(kTripsToWholeShare));
    part_ = std::clamp(part_ + (is_contended_ ? step : -step), kLaggardsPart, kRepairShare);
    is_contended_ = is_contended;
    pacer_.set_rate(uplink * part_, credit, now);
  }
  bool must_wait(Instant now) const { return is_contended_ && pacer_.debt(now) > 0; }
  void on_sent(double bytes, Instant now) {
    if (pacer_.debt(now) <= 0) pacer_.charge(bytes, now);
  }

 private:
  Pacer pacer_;
  double part_ = kLaggardsPart;
  bool is_contended_ = false;
  Instant polled_at_ = kLongAgo;
};

}  // namespace tallyrun::multicast
