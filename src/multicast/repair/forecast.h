// How much of the live streams will be arriving when the answer to a request does.
//
// A meter shows a change only a round trip after we asked for it. Repairs that went by the meter alone would
// leave unused the room that we have won, and later meet the streams that we have invited back.
#pragma once

#include <algorithm>
#include <deque>

#include "base/rate.h"

namespace tallyrun::multicast {

class Forecast {
 public:
  // What the origins will send once they have heard our latest report. After `memory` the meter knows it too.
  void on_invited(Rate rate, Duration memory, Instant now) {
    if (steps_.empty() || rate > steps_.back().rate * kStep || rate * kStep < steps_.back().rate)
      steps_.push_back({rate, now});
    while (steps_.size() > 1 && now - steps_[1].at > memory) steps_.pop_front();
  }

  // `lag`: how much longer the origins take to slow down than a holder takes to answer.
  Rate live(Rate metered, Duration lag, Instant now) const {
    Rate expected, highest;
    for (const Step& step : steps_) {
      // A rise counts at once, to leave some slack.
      expected = now - step.at < lag ? std::max(expected, step.rate) : step.rate;
      highest = std::max(highest, step.rate);
    }
    // Whatever the origins sent beyond their invitation, they will go on sending.
    return std::max(expected, metered - (highest - expected));
  }

 private:
  // Smaller changes are noise.
  static constexpr double kStep = 1.03;

  struct Step {
    Rate rate;
    Instant at;
  };

  std::deque<Step> steps_;
};

}  // namespace tallyrun::multicast
