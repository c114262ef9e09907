// A virtual machine's first touch of a page is slow, and its host takes free pages back within seconds. So
// memory for stores is touched in advance, held, and freed only just before they grow into it.
#pragma once

#include <filesystem>
#include <thread>

namespace tallyrun::lab {

// Returns when `bytes` are warm. The thread frees them as `folder`'s file system fills, and the rest when it
// stops.
std::jthread keep_memory_warm(std::size_t bytes, const std::filesystem::path& folder);

}  // namespace tallyrun::lab
