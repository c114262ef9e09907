#include "cli/hand_over.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <thread>

#include "base/time.h"

namespace tallyrun::cli {
namespace {

bool is_empty(int pipe) {
  int unread = 0;
  return ioctl(pipe, FIONREAD, &unread) == 0 && unread == 0;
}

bool is_drained(int pipe) {
  // A pipe of the least size is writable only when it is empty, so that poll does the waiting.
  const bool is_narrow = fcntl(pipe, F_SETPIPE_SZ, 1) >= 0;
  for (pollfd watch{.fd = pipe, .events = POLLOUT}; !is_empty(pipe); poll(&watch, 1, -1)) {
    if ((watch.revents & (POLLERR | POLLNVAL)) != 0) return false;
    if (!is_narrow) std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace

absl::Status hand_over(std::FILE* output) {
  if (std::fflush(output) != 0 || std::ferror(output) != 0)
    return absl::UnavailableError("cannot write the output");
  const bool is_pipe = fcntl(fileno(output), F_GETPIPE_SZ) >= 0;
  if (is_pipe && !is_drained(fileno(output))) return absl::UnavailableError("the output's reader has gone");
  return absl::OkStatus();
}

}  // namespace tallyrun::cli
