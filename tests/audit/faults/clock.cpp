// Preloaded into a node. Its wall clock is ahead by the seconds in the file AUDIT_CLOCK, which may change at
// any time.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>

#define REAL(name) reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name))

namespace {

using Seconds = std::atomic<std::int64_t>;

const Seconds& map_the_file() {
  const int file = openat(AT_FDCWD, std::getenv("AUDIT_CLOCK"), O_RDONLY);
  void* const mapped = mmap(nullptr, sizeof(Seconds), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) std::abort();
  close(file);
  return *static_cast<const Seconds*>(mapped);
}

std::int64_t seconds_ahead() {
  static const Seconds& seconds = map_the_file();
  return seconds;
}

// The kernel says by the wall clock when a datagram came.
void restamp(msghdr& message) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(part), sizeof stamp);
    stamp.tv_sec += seconds_ahead();
    std::memcpy(CMSG_DATA(part), &stamp, sizeof stamp);
  }
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static const auto real = REAL(clock_gettime);
  const int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += seconds_ahead();
  return result;
}

int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec precisely{};
  const int result = clock_gettime(CLOCK_REALTIME, &precisely);
  *now = {precisely.tv_sec, precisely.tv_nsec / 1000};
  return result;
}

time_t time(time_t* now) noexcept {
  timespec precisely{};
  clock_gettime(CLOCK_REALTIME, &precisely);
  if (now != nullptr) *now = precisely.tv_sec;
  return precisely.tv_sec;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned int room, int flags, timespec* timeout) {
  static const auto real = REAL(recvmmsg);
  const int count = real(socket, messages, room, flags, timeout);
  for (int index = 0; index < count; ++index) restamp(messages[index].msg_hdr);
  return count;
}

}  // extern "C"
