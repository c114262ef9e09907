// How much memory a node's queues take, for the daemon and for the simulator that stands in for it.
#pragma once

#include <algorithm>

#include "base/rate.h"

namespace tallyrun::engine {

// Unless the operator sets a limit. `link` is the faster of the two that are declared.
constexpr std::size_t default_queue_memory(Rate link) {
  constexpr double kBytesMin = 192e6;
  // Ten of the world's longest round trips: for bytes in flight, their repair, and waiting clients.
  constexpr Duration kTime = 3s;
  return static_cast<std::size_t>(std::max(kBytesMin, link.bytes_in(kTime)));
}

// The parts of it that can be raised while an engine runs.
struct Memory {
  std::size_t multicast_bytes = 0, custody_bytes = 0, cache_bytes = 0;

  bool operator==(const Memory&) const = default;
};

// The multicast's part.
inline constexpr std::size_t kMulticastMemoryPercent = 42;

}  // namespace tallyrun::engine
