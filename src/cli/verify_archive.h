#pragma once

#include "archiving/reader.h"

namespace tallyrun::cli {

// An archive has no roster of its own, since one that came with it could be a forger's.
absl::StatusOr<archiving::Reader> open_archive(const std::filesystem::path& folder,
                                               const std::filesystem::path& roster_file);
absl::Status verify_archive(const std::filesystem::path& folder, const std::filesystem::path& roster_file,
                            bool json);

}  // namespace tallyrun::cli
