// The linker routes operator new through here (--wrap), which leaves the choice of allocator to the build.
#include "sim/fault/allocations.h"

#include <cstddef>

namespace {

thread_local std::uint64_t allocated = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

void* __real__Znwm(std::size_t bytes);

void* __wrap__Znwm(std::size_t bytes) {
  allocated += bytes;
  return __real__Znwm(bytes);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

std::uint64_t tallyrun::sim::fault::bytes_allocated() { return allocated; }
