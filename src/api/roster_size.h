// Bounds the memory that parsing an applied roster may take.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::api {

// The memory limit has room to read the present roster again, and a fixed amount more.
absl::Status check_roster_size(std::string_view toml, const ledger::Roster& present);

}  // namespace tallyrun::api
