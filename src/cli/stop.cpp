#include "cli/stop.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

namespace tallyrun::cli {
namespace {

constexpr int kOutputPatienceMs = 5000;

std::atomic<int> stopped_by = 0;
std::atomic<int> waker = -1;  // the handler may run on any thread

void on_signal(int number) {
  stopped_by = number;
  ::eventfd_write(waker, 1);
}

// As the signal would by default.
[[noreturn]] void end_by(int number) {
  std::signal(number, SIG_DFL);
  std::raise(number);
  ::_exit(128 + number);
}

void handle_stop(void (*handler)(int)) {
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    if (std::signal(number, handler) == SIG_IGN) std::signal(number, SIG_IGN);
  }
}

// False if only a signal has come.
bool await_or_stop(pollfd wanted) {
  std::array<pollfd, 2> either{{wanted, {.fd = waker, .events = POLLIN}}};
  while (::poll(either.data(), either.size(), -1) < 0 && errno == EINTR) continue;
  return either.front().revents != 0;
}

}  // namespace

void end_at_stop() {
  if (::getpid() == 1) handle_stop(end_by);
}

void defer_stop() {
  waker = ::eventfd(0, EFD_CLOEXEC);
  handle_stop(on_signal);
}

absl::Status check_not_stopped() {
  return stopped_by != 0 ? absl::CancelledError("stopped by a signal") : absl::OkStatus();
}

absl::Status await_input_or_stop(int descriptor) {
  await_or_stop({.fd = descriptor, .events = POLLIN});
  return check_not_stopped();
}

absl::Status await_output_or_stop(int descriptor) {
  pollfd writable{.fd = descriptor, .events = POLLOUT};
  if (await_or_stop(writable) || ::poll(&writable, 1, kOutputPatienceMs) > 0) return absl::OkStatus();
  const int nowhere = ::open("/dev/null", O_WRONLY | O_CLOEXEC);
  ::dup2(nowhere, descriptor);
  ::close(nowhere);
  return check_not_stopped();
}

void stop_between_writes(std::FILE* output) {
  struct stat about {};
  if (::fstat(fileno(output), &about) != 0 || !S_ISREG(about.st_mode)) return;
  defer_stop();
  std::thread{[output] {
    await_or_stop({.fd = -1});
    ::flockfile(output);
    end_by(stopped_by);
  }}.detach();
}

}  // namespace tallyrun::cli
