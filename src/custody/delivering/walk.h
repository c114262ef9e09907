// Makes a checkpoint of any point of a stream, from an earlier one and the stored blocks between the two.
#pragma once

#include "ledger/checkpoint.h"
#include "store/archive.h"

namespace tallyrun::custody {

// A walk takes no block that ends beyond either.
struct Goal {
  Offset offset = UINT64_MAX;
  ledger::Sequence next_sequence = UINT64_MAX;
};

// One step, so that a long walk shares the workers. It has arrived once a step leads no further.
// NOT_FOUND if the stored stream does not go on from there; otherwise it fails as reading does.
absl::StatusOr<ledger::Checkpoint> walk(store::Archive& archive, const ledger::NetworkId& network,
                                        const ledger::Checkpoint& from, Goal goal);

}  // namespace tallyrun::custody
