#include "store/room.h"

#include <algorithm>

namespace tallyrun::store {
namespace {

// Each stream leaves this part of its own size too, so that what comes free goes to the smaller ones first.
constexpr std::uint64_t kOwnPart = 16;

}  // namespace

std::uint64_t Room::reserve() const { return (used_bytes + free_bytes) / 16; }

std::uint64_t Room::segment_bytes_max() const {
  const std::uint64_t most = 64 * segment_bytes;
  return has_replicas ? std::min(reserve() / 4, most) : most;
}

// New blocks leave the last of a disk to the manifest and the records, without which nothing is trimmed: a
// record may have to grow, and some file systems need room even to overwrite. Btrfs reports megabytes as free
// that it cannot hand out, so all but the smallest stores leave more.
std::uint64_t Room::set_aside() const {
  const std::uint64_t grown = std::max(used_bytes, segment_bytes) - segment_bytes;
  const std::uint64_t for_records = std::clamp(grown / 4, segment_bytes / 16, 2 * segment_bytes);
  return has_replicas ? std::max(for_records, segment_bytes_max()) : for_records;
}

// They may take most of what is set aside, since mending and compacting lead to more room.
std::uint64_t Room::for_copies() const { return beyond(segment_bytes / 32); }

// The log must leave its own part, which is at most a reserve, and small streams may take half of another.
std::uint64_t Room::for_recovery() const { return owed_bytes > 0 ? owed_bytes + reserve() * 3 / 2 : 0; }

// Those that grow into the reserve stop at a quarter of an equal share. With their waste, they take half of
// it.
std::uint64_t Room::for_stream(std::uint64_t held_bytes) const {
  if (!has_replicas) return beyond(set_aside() + owed_bytes);
  const std::uint64_t share = 4 * streams * held_bytes;
  return beyond(set_aside() + (share < reserve() ? share : reserve() + for_recovery()) +
                held_bytes / kOwnPart);
}

// The small streams still get their half of the reserve.
std::uint64_t Room::for_entries(std::uint64_t held_bytes) const {
  if (!has_replicas) return beyond(set_aside() * 3 / 4 + owed_bytes);
  return std::max(for_stream(held_bytes), beyond(set_aside() + reserve() * 3 / 4 + for_recovery()));
}

std::uint64_t Room::until_full(std::uint64_t held_bytes) const {
  if (!has_replicas) return beyond(set_aside() + owed_bytes);
  return beyond(set_aside() + reserve() + held_bytes / kOwnPart) / (kOwnPart + 1) * kOwnPart;
}

}  // namespace tallyrun::store
