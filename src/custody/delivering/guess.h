// Gets a walk past blocks that are lost, and with them the numbers that they used.
//
// Most producers count up without gaps. So the lost batches probably lead up to each producer's first in the
// next intact block, and the rest of them are one producer's. That block's seal has the digest of all numbers
// used, so a wrong guess is never taken.
#pragma once

#include "ledger/checkpoint.h"
#include "store/archive.h"

namespace tallyrun::custody {

// The checkpoint after the first block beyond the damage that begins at `from`. Nothing if no guess fits.
std::optional<ledger::Checkpoint> guess_past_damage(store::Archive& archive, const ledger::NetworkId& network,
                                                    const ledger::Checkpoint& from,
                                                    std::span<const ledger::ProducerId> producers);

}  // namespace tallyrun::custody
