#pragma once

#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

// Chunks that continue each other, as those of a train do. The protocol handles them as one.
struct ChunkRun {
  ChunkRun() = default;
  ChunkRun(Leg its_leg, MemberId its_origin, Offset its_offset, Slice its_bytes, SequenceNumber first = 0,
           std::size_t each = 0, Duration its_age = {})
      : leg{its_leg},
        origin{its_origin},
        offset{its_offset},
        bytes{std::move(its_bytes)},
        sequence{first},
        chunk_bytes{each},
        age{its_age} {}
  // These two copy one chunk.
  ChunkRun(Leg its_leg, MemberId its_origin, Offset its_offset, ByteView copied, SequenceNumber first = 0)
      : ChunkRun{its_leg, its_origin, its_offset, Slice::copy_of(copied), first, copied.size()} {}
  ChunkRun(const Chunk& one) : ChunkRun{one.leg, one.origin, one.offset, one.bytes, one.sequence} {
    age = one.age;
  }

  Leg leg = Leg::kFanOut;
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  // First hops only: the first chunk's sequence number, the bytes of each but the last, and their age.
  SequenceNumber sequence = 0;
  std::size_t chunk_bytes = 0;
  Duration age{};

  Range range() const { return {offset, offset + bytes.size()}; }
  // As if it were one chunk.
  Chunk whole() const { return {leg, origin, offset, bytes.view(), sequence, age}; }
  // The rest need `chunk_bytes`.
  std::size_t count() const { return (bytes.size() + chunk_bytes - 1) / chunk_bytes; }
  Range sequences() const { return {sequence, sequence + count()}; }
  // A copy of so many chunks at most, which keeps no others alive.
  ChunkRun part(std::size_t first, std::size_t count_max) const {
    const ByteView rest = bytes.view().subspan(first * chunk_bytes);
    return {leg,
            origin,
            offset + first * chunk_bytes,
            Slice::copy_of(rest.first(std::min(rest.size(), count_max * chunk_bytes))),
            sequence + first,
            chunk_bytes,
            age};
  }
  Chunk chunk(std::size_t index) const {
    const ByteView rest = bytes.view().subspan(index * chunk_bytes);
    return {leg,
            origin,
            offset + index * chunk_bytes,
            rest.first(std::min(rest.size(), chunk_bytes)),
            sequence + index,
            age};
  }
};

}  // namespace tallyrun::multicast
