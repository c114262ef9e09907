#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "base/rate.h"

namespace tallyrun::lab::member {

// How fast one file in this folder can be written with O_DIRECT, 8 MiB at a time, with a sync after every
// 256.
absl::StatusOr<Rate> measure_writing(const std::filesystem::path& folder, Duration span);

}  // namespace tallyrun::lab::member
