#include "node/allocator.h"

#include <sys/mman.h>
#include <sys/types.h>

#include <cstdlib>

// jemalloc's. Builds with a sanitizer, and the tests, go without it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, std::size_t* old_size, void* next,
                                     std::size_t next_size);

namespace tallyrun::node {

namespace {

// Memory that the allocator has had once is its own, and is used before any that is new.
void take_up(std::size_t bytes) {
  constexpr std::size_t kHugePage = 2 << 20, kPage = 4096;
  bytes = bytes / kHugePage * kHugePage;
  void* const memory = std::aligned_alloc(kHugePage, bytes);
  if (memory == nullptr) return;
  madvise(memory, bytes, MADV_HUGEPAGE);
  for (std::size_t at = 0; at < bytes; at += kPage) static_cast<volatile char*>(memory)[at] = 1;
  std::free(memory);
}

}  // namespace

void tune_allocator(const Budget& budget) {
  if (mallctl == nullptr || budget.threads == 0) return;
  ssize_t never = -1;
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &never, sizeof never);
  take_up(budget.taken_at_start_bytes);
}

}  // namespace tallyrun::node
