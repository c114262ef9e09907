#include "node/allocator.h"

#include <fmt/core.h>
#include <sys/types.h>

// jemalloc's. Builds with a sanitizer, and the tests, go without it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, std::size_t* old_size, void* next,
                                     std::size_t next_size);

namespace tallyrun::node {

void tune_allocator(const Budget& budget) {
  if (mallctl == nullptr || budget.threads == 0) return;
  ssize_t decay_ms = 3000;
  unsigned arenas = 0;
  std::size_t size = sizeof arenas;
  mallctl("arenas.narenas", &arenas, &size, nullptr, 0);
  // For the arenas that do not exist yet, and then for those that do.
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
  for (unsigned arena = 0; arena < arenas; ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &decay_ms,
            sizeof decay_ms);
  }
}

}  // namespace tallyrun::node
