// A payload is hashed in leaves, so that a vector unit can hash sixteen of them side by side.
#pragma once

#include <vector>

#include "ledger/batch.h"

namespace tallyrun::ledger {

inline constexpr std::size_t kLeafBytes = 4096;

// The last leaf may be shorter, and an empty payload has none.
inline std::size_t leaf_count(const Batch& batch) {
  return (batch.payload.size() + kLeafBytes - 1) / kLeafBytes;
}

// The SHA-256 of each leaf of each payload, in turn.
std::vector<Digest> hash_leaves(std::span<const Batch> batches);

}  // namespace tallyrun::ledger
