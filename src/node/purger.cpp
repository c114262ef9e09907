#include "node/purger.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "node/allocator.h"

namespace tallyrun::node {
namespace {

// A largest batch takes about as long to come in.
constexpr Duration kPeriod = 10ms;
constexpr std::size_t kBatchBytesMax = 16 << 20;

}  // namespace

Purger::Purger() : statm_{open("/proc/self/statm", O_RDONLY | O_CLOEXEC)} {}

Purger::~Purger() {
  if (statm_ >= 0) close(statm_);
}

void Purger::watch(std::size_t limit_bytes, Instant now) {
  if (now < watch_at_) return;
  // What is set aside must be free for the largest batches, which may all come before the next look.
  const std::size_t needed = resident_bytes() + kUnsharedBytes;
  if (needed > limit_bytes) give_back_freed_memory();
  const std::size_t spare = limit_bytes - std::min(limit_bytes, needed);
  watch_at_ = now + kPeriod * static_cast<Duration::rep>(1 + spare / kBatchBytesMax);
}

// The file counts pages: first all that are mapped, and then those that are resident.
std::size_t Purger::resident_bytes() const {
  std::array<char, 128> text{};
  if (pread(statm_, text.data(), text.size() - 1, 0) <= 0) return 0;
  char* rest = nullptr;
  std::strtoull(text.data(), &rest, 10);
  return std::strtoull(rest, nullptr, 10) * getpagesize();
}

}  // namespace tallyrun::node
