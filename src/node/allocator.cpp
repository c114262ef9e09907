#include "node/allocator.h"

#include <sys/mman.h>
#include <sys/types.h>

#include <cstdlib>

#include "node/in_parallel.h"

// jemalloc's. Builds with a sanitizer, and the tests, go without it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, std::size_t* old_size, void* next,
                                     std::size_t next_size);

namespace tallyrun::node {

namespace {

// Addresses that the allocator has had once are its own, and are used before any that are new. They keep our
// wish for huge pages, also when their memory is given back.
void lay_out(std::size_t bytes, bool takes_up) {
  constexpr std::size_t kHugePage = 2 << 20, kPage = 4096, kParts = 8;
  bytes = bytes / kHugePage * kHugePage;
  void* const memory = std::aligned_alloc(kHugePage, bytes);
  if (memory == nullptr) return;
  madvise(memory, bytes, MADV_HUGEPAGE);
  // A virtual machine's host may have to find each page first, and that is mostly waiting.
  in_parallel(takes_up ? kParts : 0, [&](std::size_t part) {
    for (std::size_t at = bytes / kParts * part; at < bytes / kParts * (part + 1); at += kPage)
      static_cast<volatile char*>(memory)[at] = 1;
  });
  std::free(memory);
}

}  // namespace

void keep_freed_memory(const Budget& budget) {
  if (mallctl == nullptr || !budget.keeps_freed_memory) return;
  ssize_t never = -1;
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &never, sizeof never);
}

void give_back_freed_memory() {
  if (mallctl != nullptr) mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
}

// What a node needs once in a heartbeat should not be given back and faulted in each time. But large runs of
// free pages go at once, or the memory of a burst would be resident twice.
void tune_allocator(const Budget& budget) {
  ssize_t decay_ms = 30'000;
  std::size_t run_bytes = 4 << 20;
  if (mallctl != nullptr &&
      mallctl("arena.0.oversize_threshold", nullptr, nullptr, &run_bytes, sizeof run_bytes) == 0)
    mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
  keep_freed_memory(budget);
  if (mallctl != nullptr) lay_out(budget.working_bytes, budget.keeps_freed_memory);
}

}  // namespace tallyrun::node
