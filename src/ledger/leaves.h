// A payload is hashed in leaves, so that a vector unit can hash sixteen of them side by side.
#pragma once

#include <vector>

#include "ledger/digest.h"

namespace tallyrun::ledger {

inline constexpr std::size_t kLeafBytes = 4096;

// The SHA-256 of each leaf in turn. The last leaf may be shorter, and an empty payload has none.
std::vector<Digest> hash_leaves(ByteView payload);

}  // namespace tallyrun::ledger
