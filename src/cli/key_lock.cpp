#include "cli/key_lock.h"
#include "cli/put.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <thread>

namespace tallyrun::cli {

absl::StatusOr<KeyLock> lock_key(const std::filesystem::path& key_file, Instant deadline) {
  const std::string failure = "cannot lock " + key_file.string();
  const std::string busy = "another `tallyrun submit` is using " + key_file.string();
  // A named pipe would wait for another writer.
  const int descriptor = ::open(key_file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  KeyLock lock{descriptor < 0 ? nullptr : ::fdopen(descriptor, "r"), std::fclose};
  if (!lock) return absl::ErrnoToStatus(errno, failure);
  // Most users are done in moments, and are not worth a word.
  for (Instant tell_at = Instant::clock::now() + 2s; ::flock(descriptor, LOCK_EX | LOCK_NB) != 0;) {
    if (errno != EWOULDBLOCK) return absl::ErrnoToStatus(errno, failure);
    const Instant now = Instant::clock::now();
    if (now >= deadline) return absl::UnavailableError(busy + "; give each a producer's key of its own");
    if (now >= tell_at) {
      put(stderr, "tallyrun: waiting: {}\n", busy);
      tell_at = kNever;
    }
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

}  // namespace tallyrun::cli
