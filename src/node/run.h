#pragma once

#include <filesystem>

#include "absl/status/status.h"

namespace tallyrun::node {

// Makes this process a node until SIGTERM or SIGINT. SIGHUP reads the keys and the roster again.
// Call it before any thread has started.
absl::Status run(const std::filesystem::path& config_file);

}  // namespace tallyrun::node
