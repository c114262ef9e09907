#pragma once

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace tallyrun::node {

absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path);
// Readers see the old text or the new, never a part, also after a power loss: a signed roster may be
// the only copy of its version. Makes the directory if need be. A file keeps its owner and permissions.
absl::Status write_text_file(const std::filesystem::path& path, std::string_view text);
// So that the node can read a new file, also if root has made it.
absl::Status give_to_owner_of(const std::filesystem::path& model, const std::filesystem::path& file);

}  // namespace tallyrun::node
