#pragma once

#include "store/log.h"

namespace tallyrun::store {

// Rebuilds a log from its directory. Nobody else may have the log yet.
absl::StatusOr<Findings> open_log(Log& log);

}  // namespace tallyrun::store
