#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "base/time.h"

namespace tallyrun::lab {

// The space that the folders' files take, with those that are deleted but that `process` still has open.
std::uint64_t allocated_bytes(std::span<const std::filesystem::path> folders, std::optional<pid_t> process);

// Drops from the page cache the files that have not been written for this long. Unlike this run's few seconds
// of history, a real member's would not fit its memory.
void evict_older_than(const std::filesystem::path& folder, Duration age);

}  // namespace tallyrun::lab
