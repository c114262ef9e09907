// Rosters' differences in plain sentences, for those who sign and for the log.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// Every difference, one to a line, with a warning where it lets data go.
std::vector<std::string> describe_changes(const Roster& before, const Roster& after);
// Those from its parent, and what it overrules or replaces.
std::vector<std::string> describe_changes(const Roster& roster);
// If the retention is shortened.
std::optional<std::string> warning_of_retention(Duration before, Duration after);
// No change should bring one back.
std::map<PublicKey, const Producer*> revoked_keys_of(const Member& member);

// On one line: the version, who signed it, and how it differs from its parent.
std::string describe_step(const Roster& roster);

}  // namespace tallyrun::ledger
