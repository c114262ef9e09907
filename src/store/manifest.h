#pragma once

#include <algorithm>
#include <map>

#include "store/entry.h"
#include "store/stream.h"

namespace tallyrun::store {

// Segments are never rewritten, so blocks that were cut off stay in them. This says that they are void.
struct Cut {
  // No block is that short, so this offset voids all, as 0 does. It says that the segments are to be kept.
  static constexpr Offset kSetAside = 1;

  MemberId origin{};
  Offset offset = 0;               // blocks that end after it,
  std::uint64_t next_segment = 0;  // in segments before this one

  bool voids(const Entry& entry, std::uint64_t segment) const {
    return entry.origin() == origin && segment < next_segment && entry.end().offset > offset;
  }
  bool sets_aside(std::uint64_t segment) const { return offset == kSetAside && segment < next_segment; }
};

inline bool is_void(const Entry& entry, std::uint64_t segment, std::span<const Cut> cuts) {
  return std::ranges::any_of(cuts, [&](const Cut& cut) { return cut.voids(entry, segment); });
}

// What a store must hold, written after each sync of its segments. Whatever the manifest promises and the
// segments lack is damage; whatever they hold beyond it was never acknowledged.
struct Manifest {
  Owner owner;
  Store store{};
  // A secret part of every checksum, so that no payload can pose as a record or a table.
  std::uint32_t salt = 0;
  // Earlier segments are durable in full, and this one as far as `synced_bytes`.
  std::uint64_t open_segment = 0;
  std::uint64_t synced_bytes = 0;
  std::vector<std::pair<MemberId, Extent>> streams;  // by origin, each durable to its end
  std::vector<Cut> cuts;
  // Unfinished segments that a start has left as they were, because they were absent or it could not read all
  // of them, and their sizes. What lies beyond was never acknowledged, and is void.
  std::map<std::uint64_t, std::uint64_t> untouched;
  // Blocks beyond the streams' ends, back to back, whose segments were synced beside this copy. They may have
  // been acknowledged.
  Bytes carried;

  // The most that one more stream and one more cut can add to the encoding.
  static constexpr std::size_t kGrowthMax = 192;
};

Bytes encode(const Manifest& manifest);
// Appends to an encoded manifest the open segment of `changes`, and its streams. The other streams stay.
void amend(Bytes& encoded, const Manifest& changes);
// What follows an encoded manifest that carries these.
Bytes encode_carried(std::span<const Slice> blocks);
absl::StatusOr<Manifest> parse_manifest(ByteView bytes);

}  // namespace tallyrun::store
