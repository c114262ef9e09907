// A sync cannot prove its own end, since a power loss may keep any part of it. So either a second sync
// follows to say that the blocks were whole, or the manifest carries a copy of them and is synced beside
// them. This says which is quicker (journal/one-sync.md).
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallyrun::store {

// What a modest disk writes in the time of one sync. On a quick disk, the second thread costs what it saves.
inline std::size_t carried_bytes_max(Duration sync_time) {
  constexpr Duration kSyncTimeMin = 1ms, kSyncTimeMax = 15ms;
  constexpr std::size_t kBytesInAMicrosecond = 200;
  return sync_time < kSyncTimeMin ? 0 : std::min(sync_time, kSyncTimeMax) / 1us * kBytesInAMicrosecond;
}

}  // namespace tallyrun::store
