// A writer that syncs in rounds, one at a time. What comes during a round shares the next.
#pragma once

#include "base/time.h"

namespace tallyrun::sim::flow {

inline constexpr Duration kSyncTime = 1ms;
// The syncs that lie in a row in a round of a store, and of the reader's record of commits.
inline constexpr int kSyncsOfBlocks = 3, kSyncsOfCommits = 2;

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
