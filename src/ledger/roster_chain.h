// Rosters form a chain: each names its parent by hash, and is signed as that parent demands.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// An unsigned copy with the next version, to be edited.
Roster child_of(std::shared_ptr<const Roster> parent);

// All that a roster must satisfy, given its parent, apart from its signatures. It is well formed, and takes
// nothing back: no member is forgotten, brought back or renamed, and no producer's past
// changes.
absl::Status check_proposal(const Roster& roster);
// That, and the signatures. The parent is taken on trust.
absl::Status check_step(const Roster& roster);
// Every step from the first roster on, apart from those that `trusted` has too.
absl::Status check_chain(const Roster& roster, const Roster& trusted);

// How a sound chain stands to the one that a node has.
enum class Standing {
  kKnown,     // it is that chain, or a beginning of it
  kNewer,     // it continues that chain
  kConflict,  // the two part ways
  kForeign,   // they do not even begin alike
};
Standing standing_of(const Roster& offered, const Roster& present);

// A last resort has removed that member, and its key still counts. So it may follow a rival chain.
bool may_have_split_off(const Roster& roster, const Member& former);

// The last version that both chains share; null if there is none.
const Roster* common_ancestor(const Roster& one, const Roster& other);

}  // namespace tallyrun::ledger
