#pragma once

#include "multicast/multicast.h"

namespace tallyrun::sim::flow {

// One run of a site's real multicast, on a clock of its own: no two machines agree on the time.
struct Node {
  Node(const multicast::Settings& settings, multicast::Group group, std::uint64_t seed, Duration now)
      : epoch{1h + Duration{seed % Duration{1h}.count()}},
        multicast{settings, std::move(group), seed, at(now)} {}

  Instant at(Duration time) const { return epoch + time; }
  Duration time_of(Instant instant) const { return instant == kNever ? Duration::max() : instant - epoch; }

  Instant epoch;
  multicast::Multicast multicast;
};

}  // namespace tallyrun::sim::flow
