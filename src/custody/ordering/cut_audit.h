#pragma once

#include "store/audit.h"

namespace tallyrun::custody {

// What is lost or false among the pages of the order's cuts in a stopped replica store.
std::vector<std::string> audit_cuts(store::FileSystem& files, const std::string& directory,
                                    const ledger::Roster& roster, const store::Audit& streams);

}  // namespace tallyrun::custody
