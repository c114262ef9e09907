// Reed-Solomon parity of one block. It travels as chunks at offsets that no stream reaches, so relays carry
// it like any others. There it is an array of records, each of which names its block and holds one shard.
#pragma once

#include <map>

#include "base/rate.h"
#include "multicast/wire/chunk_run.h"

namespace tallyrun::multicast {

inline constexpr Offset kParityOffset = kOffsetMax / 2;
constexpr bool is_parity(Offset offset) { return offset >= kParityOffset; }

// Coding costs a block's bytes once for each shard that it yields. This much is about a tenth of a core.
inline constexpr Rate kCodingMax = Rate::megabytes(2500);

struct ParityShard {
  Range block;
  std::uint8_t row = 0;
  ByteView bytes;
};
// Of one block, and all of one size.
using ParityRows = std::map<std::uint8_t, Bytes>;

// Where all the parity that a block can have would lie.
Range parity_range(Range block);
// At least `bytes` of it, if `rows_max` allows, and their offset. None for a block of over 6 MB.
std::pair<Offset, Slice> encode_parity(Offset offset, ByteView block, std::size_t bytes,
                                       std::size_t rows_max);
// From those records that are whole and well formed.
std::vector<ParityShard> shards_in(const ChunkRun& run);
// Works out the `lost` shards, of which there are no more than rows. They hold zeros, and so does the padding
// that makes `block` a whole number of shards.
void decode_parity(MutableByteView block, std::span<const std::size_t> lost, const ParityRows& rows);

}  // namespace tallyrun::multicast
