#include "cli/hand_over.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <string>
#include <thread>

#include "base/time.h"
#include "base/try.h"

namespace tallyrun::cli {
namespace {

bool is_empty(int output, unsigned long how_much_is_unread) {
  int unread = 0;
  return ioctl(output, how_much_is_unread, &unread) == 0 && unread == 0;
}

bool has_option(int socket, int option, int wanted) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(socket, SOL_SOCKET, option, &value, &size) == 0 && value == wanted;
}

bool is_pipe_drained(int pipe) {
  // A pipe of the least size is writable only when it is empty, so that poll does the waiting.
  const bool is_narrow = fcntl(pipe, F_SETPIPE_SZ, 1) >= 0;
  for (pollfd watch{.fd = pipe, .events = POLLOUT}; !is_empty(pipe, FIONREAD); poll(&watch, 1, -1)) {
    if ((watch.revents & (POLLERR | POLLNVAL)) != 0) return false;
    if (!is_narrow) std::this_thread::sleep_for(1ms);
  }
  return true;
}

// A reader that closes its end empties it too, but then leaves an error at this one.
bool is_socket_drained(int socket) {
  Duration pause = 20us;
  for (pollfd watch{.fd = socket}; !is_empty(socket, SIOCOUTQ) && poll(&watch, 1, 0) <= 0;) {
    std::this_thread::sleep_for(pause);
    pause = std::min<Duration>(2 * pause, 10ms);
  }
  return is_empty(socket, SIOCOUTQ) && has_option(socket, SO_ERROR, 0);
}

bool is_drained(int output) {
  if (fcntl(output, F_GETPIPE_SZ) >= 0) return is_pipe_drained(output);
  return !has_option(output, SO_DOMAIN, AF_UNIX) || is_socket_drained(output);
}

// Only from the end of a file: what another program has written behind them stays.
void take_back(int file, off_t bytes) {
  struct stat about {};
  const off_t end = lseek(file, 0, SEEK_CUR);
  if (bytes > 0 && fstat(file, &about) == 0 && about.st_size == end && ftruncate(file, end - bytes) == 0)
    lseek(file, end - bytes, SEEK_SET);
}

bool write_whole(int output, std::string_view line) {
  for (std::size_t done = 0; done < line.size();) {
    const ssize_t written = write(output, line.data() + done, line.size() - done);
    if (written < 0 && (errno == EINTR || errno == EAGAIN)) {
      pollfd writable{.fd = output, .events = POLLOUT};
      poll(&writable, 1, -1);
      continue;
    }
    if (written <= 0) {
      take_back(output, static_cast<off_t>(done));
      return false;
    }
    done += static_cast<std::size_t>(written);
  }
  return true;
}

}  // namespace

absl::Status write_lines(std::FILE* output, std::string_view lines) {
  flockfile(output);
  const bool is_written =
      std::fflush(output) == 0 && std::ferror(output) == 0 && write_whole(fileno(output), lines);
  funlockfile(output);
  return is_written ? absl::OkStatus() : absl::UnavailableError("cannot write the output");
}

absl::Status hand_over(std::FILE* output, std::string_view line) {
  TALLYRUN_TRY(write_lines(output, line));
  if (!is_drained(fileno(output))) return absl::UnavailableError("the output's reader has gone");
  return absl::OkStatus();
}

bool ends_in_half_a_line(std::FILE* output) {
  struct stat about {};
  if (fstat(fileno(output), &about) != 0 || !S_ISREG(about.st_mode)) return false;
  std::ifstream file{"/proc/self/fd/" + std::to_string(fileno(output))};  // `output` is only for writing
  char last = '\n';
  file.seekg(-1, std::ios::end).get(last);
  return last != '\n';
}

absl::Status make_durable(std::FILE* output) {
  // Pipes, sockets and terminals answer EINVAL.
  if (fsync(fileno(output)) == 0 || errno == EINVAL) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot sync the output, so no more is committed");
}

}  // namespace tallyrun::cli
