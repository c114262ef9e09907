#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "base/rate.h"

namespace tallyrun::lab::member {

// How fast one file in this folder can be written with O_DIRECT, 8 MiB at a time, with a sync after every
// 256.
absl::StatusOr<Rate> measure_writing(const std::filesystem::path& folder, Duration span);

// Drops from the page cache the files that have not been written for this long. Unlike this run's few seconds
// of history, a real member's would not fit its memory.
void evict_older_than(const std::filesystem::path& folder, Duration age);

}  // namespace tallyrun::lab::member
