#include "cli/stop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <csignal>

namespace tallyrun::cli {
namespace {

std::atomic<bool> is_stopped = false;
std::atomic<int> waker = -1;  // the handler may run on any thread

void on_signal(int) {
  is_stopped = true;
  ::eventfd_write(waker, 1);
}

}  // namespace

void defer_stop() {
  waker = ::eventfd(0, EFD_CLOEXEC);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    if (std::signal(number, on_signal) == SIG_IGN) std::signal(number, SIG_IGN);
  }
}

absl::Status check_not_stopped() {
  return is_stopped ? absl::CancelledError("stopped by a signal") : absl::OkStatus();
}

absl::Status await_input_or_stop(int descriptor) {
  std::array<pollfd, 2> either{{{.fd = descriptor, .events = POLLIN}, {.fd = waker, .events = POLLIN}}};
  ::poll(either.data(), either.size(), -1);
  return check_not_stopped();
}

}  // namespace tallyrun::cli
