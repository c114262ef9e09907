// Reads scenario files strictly. An error names the file, the line and the key.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "scenario/scenario.h"

namespace tallyrun::scenario {

// Plans and runs cost the square of it.
inline constexpr std::size_t kSitesMax = 4096;

absl::StatusOr<Scenario> parse(std::string_view text, std::string_view file_name = "scenario");
absl::StatusOr<Scenario> read(const std::filesystem::path& file);

}  // namespace tallyrun::scenario
