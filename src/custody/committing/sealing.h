// Finds the origins' seals for a certificate. These read the disk.
#pragma once

#include "custody/state/context.h"
#include "custody/state/sealed_tip.h"
#include "quorum/signing.h"

namespace tallyrun::custody {

using SealedTips = std::map<MemberId, SealedTip>;  // by origin

// The block of the node's own stream that holds the first of these rising sequences, or that of a later one
// if the proof from the first to there is still short.
absl::StatusOr<SealedTips> seal_batches(const Context& context, std::span<const ledger::Sequence> sequences);
// Fills in the seals that are blank.
absl::StatusOr<SealedTips> seal_cut(const Context& context, SealedTips cut);

}  // namespace tallyrun::custody
