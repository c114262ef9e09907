// One user of a producer's key at a time. Two would give the same numbers to their batches, and after a
// broken connection each could take the other's receipt for its own.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace tallyrun::cli {

// Held until it is reset or destroyed.
using KeyLock = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

absl::StatusOr<KeyLock> lock_key(const std::filesystem::path& key_file, Instant deadline);

}  // namespace tallyrun::cli
