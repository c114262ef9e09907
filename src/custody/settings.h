#pragma once

#include <cstddef>

#include "base/time.h"

namespace tallyrun::custody {

struct Settings {
  // For waiting batches, retry state and the blocks that subscribers have yet to read.
  std::size_t memory_bytes = 64 << 20;
  std::size_t payload_bytes_max = 16 << 20;
  // How long this origin keeps a block at least, counted from its saving or from this start.
  Duration retention = 24h;
  // Every start waits for every member. No rewind can then go unnoticed, but one absent member keeps
  // a restarted node from saving.
  bool restart_needs_everyone = false;
};

}  // namespace tallyrun::custody
