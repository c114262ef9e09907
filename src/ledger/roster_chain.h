// Rosters form a chain: each names its parent by hash, and is signed as that parent demands.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// An unsigned copy with the next version, to be edited.
Roster child_of(std::shared_ptr<const Roster> parent);

// For an id that rival rosters gave to two newcomers. Its stream may be either's, so it takes neither's name.
std::string name_for_both(std::string_view ours, std::string_view theirs);

// All that a roster must satisfy, given its parent, apart from its signatures. It is well formed, and takes
// nothing back: no member is forgotten, brought back or, but for that case, renamed, and no producer's past
// changes.
absl::Status check_proposal(const Roster& roster);
// That, and the signatures. The parent is taken on trust.
absl::Status check_step(const Roster& roster);
// Every step from the first roster on, apart from those that `trusted` has too.
absl::Status check_chain(const Roster& roster, const Roster& trusted);

// How a sound chain stands to the one that a node has.
enum class Standing {
  kKnown,     // it is that chain, a beginning of it, or a branch that it overrules, or void
  kNewer,     // it continues that chain, or overrules it
  kConflict,  // the two part ways, and neither overrules the other
  kForeign,   // they do not even begin alike
};
Standing standing_of(const Roster& offered, const Roster& present);

// Whether a roster in the chain of `by` replaces it.
bool is_void(const Roster& roster, const Roster& by);

// The last version that both chains share; null if there is none.
const Roster* common_ancestor(const Roster& one, const Roster& other);

// In any version of that chain, even if a later one has forgotten the key.
bool has_ever_had(const Roster& roster, MemberId member, const PublicKey& key);

// Whether `next` leaves in force every removal and revocation of `branch`, which need not be its ancestor.
absl::Status check_keeps_revocations(const Roster& branch, const Roster& next);

}  // namespace tallyrun::ledger
