#pragma once

#include "store/log.h"

namespace tallyrun::store {

// Fails if the directory is somebody else's, or of another format. It may be in use, and nothing is changed.
absl::Status check_directory(FileSystem& files, const LogOptions& options);
// Rebuilds a log from its directory. Nobody else may have the log yet.
absl::StatusOr<Findings> open_log(Log& log);

}  // namespace tallyrun::store
