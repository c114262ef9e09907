#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

namespace tallyrun::lab {

// The space that the folders' files take, with those that are deleted but that `process` still has open.
std::uint64_t allocated_bytes(std::span<const std::filesystem::path> folders, std::optional<pid_t> process);

}  // namespace tallyrun::lab
