#pragma once

#include "custody/state/context.h"

namespace tallyrun::custody {

// What an origin finds in a parcel that anybody may have made up.
struct Parcel {
  struct Orphan {
    ledger::HashedBatch hashed;
    ledger::Incarnation epoch = 0;
    ledger::WallTime saved_at;  // zero if the block does not say, or its age does not count
  };

  ledger::Digest digest{};
  std::vector<Orphan> orphans;  // of the blocks that it has signed, and that are not on its log
  bool is_flawed = false;       // it has other bytes too
};

// It reads the log.
absl::StatusOr<Parcel> open_parcel(const Context& context, const ledger::Roster& roster, MemberId holder,
                                   const Slice& bytes);

}  // namespace tallyrun::custody
