#pragma once

#include <cstdint>

namespace tallyrun::sim::fault {

// All that this thread has ever asked of operator new. It measures work, and unlike time it is the same in
// every run.
std::uint64_t bytes_allocated();

}  // namespace tallyrun::sim::fault
