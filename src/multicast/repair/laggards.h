// A member that a quorum has left behind holds up no commit, so it catches up on what the others can spare.
// This tells whether it is such a laggard, and what it may take. See journal/catching-up.md.
#pragma once

#include "multicast/assembly/reassembler.h"

namespace tallyrun::multicast {

// Even where nothing is spare, laggards get a part of each link, or they would never be back.
inline constexpr double kLaggardsPart = 1.0 / 16;

// For Report::progress.
std::uint64_t progress_of(const Context& context, const Reassembler& reassembler, Offset own_end);

struct Lag {
  std::uint64_t bytes = 0;   // by which two thirds of the voters were ahead when they last reported
  double part = 0;           // of a link, which it gets even if nothing is spare
  Rate supply = kUnlimited;  // the live streams, and its share of the uplinks that those leave
};
Lag lag_of(const Context& context, Instant now);

}  // namespace tallyrun::multicast
