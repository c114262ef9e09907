#pragma once

#include "ledger/roster.h"

namespace tallyrun::node {

// Makes `draft` skip past the versions of a roster or proposal that contradicts its parent.
void skip_past(ledger::Roster& draft, const ledger::Roster& rival);

// Adds to such a draft what the nodes of a rival branch cannot give up: its removals and revocations, and
// the members, keys and producers that may have signed blocks there. In all else the draft stays as it is.
absl::Status carry_over(ledger::Roster& draft, const ledger::Roster& rival);

}  // namespace tallyrun::node
