// How a node gets through a collapse of its downlink.
//
// A whole round trip of data is on its way at the old rate, and slower origins help only after that. So the
// node asks the relays to send it nothing for a moment, and fetches from its neighbours, oldest first, just
// as fast as the link allows. Meanwhile the origins slow down far enough for it to catch up.
#pragma once

#include <utility>

#include "multicast/repair/catch_up.h"

namespace tallyrun::multicast {

class Flood {
 public:
  // True if this collapse is news.
  bool update(Instant collapsed, bool is_behind, Duration round_trip_max, Instant now) {
    age_ = ratio(now - collapsed, round_trip_max);
    is_clearing_ = age_ < (is_behind ? kClearingMax : kClearingMin);
    return std::exchange(collapsed_, collapsed) != collapsed;
  }

  bool wants_nothing_sent() const { return age_ < kWithheld; }
  // A gap is then a loss, and not a chunk on a slower way.
  bool is_losing() const { return age_ < kClearingMin + kOneWay; }

  Rate for_live(Rate intake) const { return is_clearing_ ? intake * kLiveShare : kUnlimited; }
  // What the relays, and then the origins, have freed by now.
  Rate for_repairs(Rate intake) const {
    if (age_ < kOneWay || !(is_clearing_ || is_losing())) return {};
    return intake * (age_ < kWithheld + kOneWay ? kUse : kUse - kLiveShare);
  }

 private:
  // In round trips.
  static constexpr double kOneWay = 0.5, kWithheld = 1, kClearingMin = 1.5, kClearingMax = 6;
  // Of the intake.
  static constexpr double kLiveShare = CatchUp::kLiveShareMin, kUse = CatchUp::kUse;

  Instant collapsed_ = kLongAgo;
  double age_ = kClearingMax;
  bool is_clearing_ = false;
};

}  // namespace tallyrun::multicast
