// How a draft takes the place of other successors of its roster.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::node {

// Makes `draft` void a proposal, and all that that replaced. If only the digest is left of it, its version is
// taken to be the draft's.
void replace(ledger::Roster& draft, const ledger::Roster& proposal);
void replace(ledger::Roster& draft, const ledger::Digest& proposal);

// Makes `draft` skip past the versions of a roster that contradicts its parent.
void skip_past(ledger::Roster& draft, const ledger::Roster& rival);

// Adds to such a draft what the nodes of a rival branch cannot give up: its removals and revocations, and
// the members, keys and producers that may have signed blocks there. Of a void rival it takes only the
// newcomers' ids, and what keeps valid the batches that were saved under it. In all else the draft stays as
// it is.
absl::Status carry_over(ledger::Roster& draft, const ledger::Roster& rival);

// What the rival's branch has changed and the draft does not, in words.
std::vector<std::string> changes_dropped(const ledger::Roster& draft, const ledger::Roster& rival);

}  // namespace tallyrun::node
