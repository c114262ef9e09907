// Makes a checkpoint of any point of a stream, from an earlier one and the stored blocks between the two.
#pragma once

#include "custody/state/context.h"
#include "ledger/checkpoint.h"

namespace tallyrun::custody {

// A walk takes no block that ends beyond any of these.
struct Goal {
  Offset offset = UINT64_MAX;
  ledger::Sequence next_sequence = UINT64_MAX;
  std::uint64_t height = UINT64_MAX;

  bool operator==(const Goal&) const = default;
  bool is_reached_at(const ledger::Tip& tip) const {
    return tip.offset >= offset || tip.next_sequence >= next_sequence || tip.height >= height;
  }
};

// One step, so that a long walk shares the workers. It has arrived once a step leads no further.
// NOT_FOUND if the stored stream does not go on from there; otherwise it fails as reading does.
absl::StatusOr<ledger::Checkpoint> walk(store::Archive& archive, const ledger::NetworkId& network,
                                        const ledger::Checkpoint& from, Goal goal);
// The same checkpoint, if a floor may stand there; or else at the last block that has batches.
absl::StatusOr<ledger::Checkpoint> before_epoch_blocks(store::Archive& archive,
                                                       const ledger::NetworkId& network,
                                                       ledger::Checkpoint checkpoint);

// All steps, each as a job.
void walk_to(const Context& context, MemberId origin, ledger::Checkpoint from, Goal goal,
             std::function<void(absl::StatusOr<ledger::Checkpoint>, Instant)> on_arrived);

}  // namespace tallyrun::custody
