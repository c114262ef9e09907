// A writer that syncs in rounds, one at a time. What comes during a round shares the next.
#pragma once

#include "store/carrying.h"

namespace tallyrun::sim::flow {

inline constexpr Duration kSyncTime = 1ms;

// How long a store takes to sync so much. The disk's rate is not simulated.
inline Duration time_to_sync(std::size_t bytes, Duration sync_time) {
  return bytes <= store::carried_bytes_max(sync_time) ? sync_time : 2 * sync_time;
}

class Syncs {
 public:
  // When something that is written now will be durable. A round begins at least `pause` after the one before.
  Duration join(Duration now, Duration round, Duration pause = {}) {
    if (now <= begin_) return end_;
    begin_ = std::max({now, end_, begin_ + pause});
    return end_ = begin_ + round;
  }

 private:
  Duration begin_ = -1h, end_ = -1h;  // of the latest round, which may still lie ahead
};

}  // namespace tallyrun::sim::flow
