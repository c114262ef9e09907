#pragma once

#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

// Chunks that continue each other, as those of a train do. The protocol handles them as one.
struct ChunkRun {
  Leg leg = Leg::kFanOut;
  MemberId origin{};
  Offset offset = 0;
  Slice bytes;
  // First hops only: the first chunk's sequence number, and the bytes of each but the last.
  SequenceNumber sequence = 0;
  std::size_t chunk_bytes = 0;

  static ChunkRun copy_of(const Chunk& chunk) {
    return {chunk.leg,      chunk.origin,      chunk.offset, Slice::copy_of(chunk.bytes),
            chunk.sequence, chunk.bytes.size()};
  }

  Range range() const { return {offset, offset + bytes.size()}; }
  // As if it were one chunk.
  Chunk whole() const { return {leg, origin, offset, bytes.view(), sequence}; }
  // These two need `chunk_bytes`.
  std::size_t count() const { return (bytes.size() + chunk_bytes - 1) / chunk_bytes; }
  Chunk chunk(std::size_t index) const {
    const ByteView rest = bytes.view().subspan(index * chunk_bytes);
    return {leg, origin, offset + index * chunk_bytes, rest.first(std::min(rest.size(), chunk_bytes)),
            sequence + index};
  }
};

}  // namespace tallyrun::multicast
