#pragma once

#include "ledger/roster.h"
#include "store/file_system.h"

namespace tallyrun::custody {

// What is lost or false among the pages of the order's cuts in a stopped replica store.
std::vector<std::string> audit_cuts(store::FileSystem& files, const std::string& directory,
                                    const ledger::Roster& roster);

}  // namespace tallyrun::custody
