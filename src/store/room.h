// How the streams on one disk share it. If the origin log lies beside the replicas, its stream is one of
// them.
//
// A stream is trimmed only as far as every member has it. So full members wait for each other for ever,
// unless each can always take some more of a stream of which it has nothing. Three rules see to that:
//
//   1. A stream that has much leaves a reserve, and all that have little take only a part of it together.
//   2. A segment is small beside the reserve. Compaction leaves at most half of each as waste, so most
//      of what is trimmed in the reserve comes free again.
//   3. No new block takes the room that compaction needs to empty a segment.
//
// A node that recovers trims nothing. So the replicas, and its own new batches, leave it room for the rest of
// its log.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tallyrun::store {

// How much of their disk the replicas can fill, if one stream has nearly all.
inline constexpr double kReplicasFillAtLeast = 0.86;

// As it was at one instant.
struct Room {
  bool has_replicas = false;
  std::uint64_t segment_bytes = 0;  // as in Settings
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::size_t streams = 0;
  std::uint64_t owed_bytes = 0;  // to a recovery of the origin log, which lies on the same disk

  std::uint64_t segment_bytes_max() const;
  // For blocks that are mended or compacted.
  std::uint64_t for_copies() const;
  // For the next blocks of a stream that has this much.
  std::uint64_t for_stream(std::uint64_t held_bytes) const;
  // For those that have no batches. They carry the order and begin epochs, so trimming may wait for them.
  std::uint64_t for_entries(std::uint64_t held_bytes) const;
  // With the order on, origins stop so far before the limit, so that the blocks which are underway still fit.
  std::uint64_t margin() const { return reserve() / 4; }
  // All that a stream of this size can still grow by, though it must leave more as it does.
  std::uint64_t until_full(std::uint64_t held_bytes) const;

 private:
  std::uint64_t set_aside() const;
  std::uint64_t reserve() const;
  std::uint64_t for_recovery() const;
  std::uint64_t beyond(std::uint64_t bytes) const { return free_bytes - std::min(free_bytes, bytes); }
};

}  // namespace tallyrun::store
