// A virtual machine's first touch of a page is slow, and its host takes free pages back within seconds. So
// memory for stores is touched in advance, held, and freed only just before they grow into it.
#pragma once

#include <thread>

namespace tallyrun::lab {

// Returns when `bytes` are warm. The thread frees them as the machine uses memory up, and the rest when it
// stops. The pages must be of the size that the stores take, or those get the cold scraps between large ones.
std::jthread keep_memory_warm(std::size_t bytes, bool large_pages);

}  // namespace tallyrun::lab
