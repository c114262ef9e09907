#pragma once

#include "lab/history/history.h"

namespace tallyrun::lab {

// The time of a run, which is negative until the load begins.
struct Clock {
  Instant zero = std::chrono::steady_clock::now();

  Moment at(Instant instant) const { return moment_of(instant - zero); }
  Moment now() const { return at(std::chrono::steady_clock::now()); }
};

}  // namespace tallyrun::lab
