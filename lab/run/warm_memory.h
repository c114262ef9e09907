// A virtual machine's first touch of a page is slow, and its host takes free pages back within seconds. So
// memory for stores is touched in advance, held, and freed only just before they grow into it.
#pragma once

#include <thread>

namespace tallyrun::lab {

// Returns when `bytes` are warm. The thread frees them as the machine uses memory up, and the rest when it
// stops.
std::jthread keep_memory_warm(std::size_t bytes);

}  // namespace tallyrun::lab
