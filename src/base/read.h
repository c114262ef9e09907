// Reading that tells an error from the end. C++'s streams do not, and would hand out half of a text as all of
// it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace tallyrun {

// Waits for more, also if the descriptor does not block, and appends it. False at the end.
absl::StatusOr<bool> read_more(int descriptor, const std::string& name, std::string& text);

// All that is left. OUT_OF_RANGE if that is more than `bytes_max`.
absl::StatusOr<std::string> read_all(int descriptor, const std::string& name,
                                     std::size_t bytes_max = SIZE_MAX);
absl::StatusOr<std::string> read_file(const std::filesystem::path& path, std::size_t bytes_max = SIZE_MAX);

}  // namespace tallyrun
