#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// Every difference, one to a line, for those who sign and for the log. It compares the two files field by
// field, so that a field added to the format cannot be overlooked.
std::vector<std::string> describe_changes(const Roster& before, const Roster& after);

// On one line: the version, who signed it, and how it differs from its parent.
std::string describe_step(const Roster& roster);

}  // namespace tallyrun::ledger
