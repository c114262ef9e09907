// What Python cannot do itself: act on a signal while its main thread is blocked, and walk a zstd frame in
// good time. tallyrun/native.py loads this through ctypes, so it fits every release of Python.
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

#include "clients/cpp/zstd_frame.h"

namespace {

std::atomic<pid_t> watched_process =
    0;  // a forked child has no watcher, and nor has one that is already terminated
std::atomic<int> watchers_pipe = -1;
std::atomic<int> reprieves = 0;

}  // namespace

extern "C" {

void tallyrun_watch(int pipe) {
  reprieves = 0;
  watchers_pipe = pipe;
  watched_process = getpid();
}

void tallyrun_add_reprieves(int count) { reprieves += count; }

// SIGTERM's default action, except that the first one during a reprieve only wakes the watcher.
void tallyrun_terminate(int /*signal*/) {
  const int interrupted_error = errno;
  pid_t process = getpid();
  if (reprieves == 0 || !watched_process.compare_exchange_strong(process, 0) ||
      write(watchers_pipe, "", 1) != 1) {
    static_cast<void>(std::signal(SIGTERM, SIG_DFL));
    kill(getpid(), SIGTERM);
  }
  errno = interrupted_error;
}

void tallyrun_handle_termination(bool only_for_default) {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  if (only_for_default && action.sa_handler != SIG_DFL) return;
  action.sa_handler = tallyrun_terminate;
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  sigaction(SIGTERM, &action, nullptr);
}

bool tallyrun_is_sound_frame(const std::uint8_t* frame, std::size_t size, std::size_t content_size) {
  return tallyrun::client::zstd::is_sound({frame, size}, content_size);
}
}
