#include "lab/run/warm_memory.h"

#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/time.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

constexpr std::size_t kThreads = 16, kPage = 4096;
// A client whose heap grows has to wait while one is freed.
constexpr std::size_t kStepBytes = 2 << 20;
constexpr std::size_t kAheadBytes = std::size_t{1} << 30;

void touch(std::span<char> memory) {
  const std::size_t each = memory.size() / kThreads;
  std::vector<std::jthread> threads;
  for (char* part = memory.data(); threads.size() < kThreads; part += each) {
    threads.emplace_back([=] {
      for (std::size_t at = 0; at < each; at += kPage) static_cast<volatile char*>(part)[at] = 1;
    });
  }
}

// Of the whole machine, since the page cache takes the freed pages as readily as the stores do.
std::size_t bytes_free() {
  struct sysinfo facts {};
  ::sysinfo(&facts);
  return facts.freeram * facts.mem_unit;
}

}  // namespace

std::jthread keep_memory_warm(std::size_t bytes, bool large_pages) {
  bytes = bytes / kStepBytes * kStepBytes;
  void* const start = ::mmap(nullptr, bytes, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return {};
  ::madvise(start, bytes, large_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  ::madvise(start, bytes, MADV_DONTFORK);
  const std::span memory{static_cast<char*>(start), bytes};
  touch(memory);
  return std::jthread{[memory, cold = bytes_free()](const std::stop_token& stop) {
    // If it lost its core while it holds the address space, the clients would wait as long.
    wan::ask_to_be_punctual(wan::Urgency::kHelpers);
    for (std::size_t freed = 0; freed < memory.size(); freed += kStepBytes) {
      while (!stop.stop_requested() && bytes_free() > cold + kAheadBytes) std::this_thread::sleep_for(20ms);
      ::madvise(&memory[freed], kStepBytes, MADV_DONTNEED);
    }
    ::munmap(memory.data(), memory.size());
  }};
}

}  // namespace tallyrun::lab
