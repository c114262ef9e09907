// A history on disk: a line that names the format, then the records as they are in memory.
#pragma once

#include <filesystem>

#include "lab/history/history.h"

namespace tallyrun::lab {

absl::Status write_history(const std::filesystem::path& path, const History& history);
absl::StatusOr<History> read_history(const std::filesystem::path& path);

}  // namespace tallyrun::lab
