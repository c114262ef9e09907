// A payload is hashed in leaves, so that a vector unit can hash sixteen of them side by side.
#pragma once

#include <vector>

#include "ledger/block.h"

namespace tallyrun::ledger {

inline constexpr std::size_t kLeafBytes = 4096;

// The last leaf may be shorter, and an empty payload has none.
inline std::size_t leaf_count(const Batch& batch) {
  return (batch.payload.size() + kLeafBytes - 1) / kLeafBytes;
}

// The SHA-256 of each leaf of each payload, in turn.
std::vector<Digest> hash_leaves(std::span<const std::span<const Batch>> lists);
inline std::vector<Digest> hash_leaves(std::span<const Batch> batches) { return hash_leaves({&batches, 1}); }
// batch_digests, from the first of `leaves`. Those are then dropped.
std::vector<Digest> batch_digests(const NetworkId& network, MemberId origin, std::span<const Batch> batches,
                                  std::span<const Digest>& leaves);

// hash_block for each, of any origins. Blocks that are too small to fill the lanes do so together.
std::vector<HashedBlock> hash_blocks(const NetworkId& network, std::vector<Block> blocks);

}  // namespace tallyrun::ledger
