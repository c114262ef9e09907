#pragma once

#include "ledger/block.h"
#include "ledger/roster.h"

namespace tallyrun::custody {

// The longest beginning of `candidates` that is a chain of blocks by `origin`. If all is well, that takes
// one signature check. Whether the first follows what the node holds is left to the caller.
std::vector<ledger::HashedBlock> verify_run(const ledger::NetworkId& network, const ledger::Member& origin,
                                            std::span<const Slice> candidates);

}  // namespace tallyrun::custody
