// Preloaded into a program whose lease or timeout must outlast some steps of a test, however slow the host
// is. While the file SLOW_CLOCK exists, its steady clock crawls. Afterwards that jumps ahead, as after a
// pause.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <ctime>

namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

// A lease then lasts two minutes. A clock that stood still would also stop the timers that a save needs.
constexpr int kSlowdown = 25;

constinit std::atomic<nanoseconds> slow_since{};

nanoseconds true_time() {
  timespec now{};
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

bool is_slow() {
  const int before = errno;
  const bool exists = access(secure_getenv("SLOW_CLOCK"), F_OK) == 0;
  errno = before;
  return exists;
}

// No thread may see it go back. So a true time is read before the look at the file, and the beginning of a
// slow spell after it.
nanoseconds told_time() {
  if (const nanoseconds now = true_time(); !is_slow()) {
    slow_since = 0ns;
    return now;
  }
  nanoseconds since{};
  if (const nanoseconds now = true_time(); slow_since.compare_exchange_strong(since, now)) return now;
  return since + (true_time() - since) / kSlowdown;
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (clock != CLOCK_MONOTONIC) return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  const nanoseconds told = told_time();
  *now = {told / 1s, (told % 1s).count()};
  return 0;
}

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): AddressSanitizer asks by this
// name
const char* __asan_default_options() { return "verify_asan_link_order=0"; }

}  // extern "C"
