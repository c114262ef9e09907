// A host that stops all of a node's threads now and then, as a hypervisor or a quota of CPU does.
#pragma once

#include "base/random.h"

namespace tallyrun::scenario {

// Each site stalls once in every period, at a moment of its own.
struct Stalls {
  Duration length{}, period = 100ms;

  bool happen() const { return length > 0s; }
  // Of the stall that lasts at `time`, or else of the next.
  Duration begin(std::uint64_t seed, std::size_t site, Duration time) const {
    for (auto index = time / period;; ++index) {
      Random random{Random{seed ^ site << 32}.next() + static_cast<std::uint64_t>(index)};
      const Duration at = index * period + random.up_to(period - length);
      if (at + length > time) return at;
    }
  }
};

}  // namespace tallyrun::scenario
