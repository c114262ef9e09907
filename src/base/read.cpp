#include "base/read.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/try.h"

namespace tallyrun {

absl::StatusOr<bool> read_more(int descriptor, const std::string& name, std::string& text) {
  std::array<char, 64 << 10> buffer;
  while (true) {
    const ssize_t size = ::read(descriptor, buffer.data(), buffer.size());
    if (size >= 0) {
      text.append(buffer.data(), size);
      return size > 0;
    }
    if (const int error = errno; error != EAGAIN && error != EINTR)
      return absl::ErrnoToStatus(error, "cannot read " + name);
    pollfd readable{.fd = descriptor, .events = POLLIN};
    ::poll(&readable, 1, -1);
  }
}

absl::StatusOr<std::string> read_all(int descriptor, const std::string& name, std::size_t bytes_max) {
  for (std::string text; text.size() <= bytes_max;) {
    const absl::StatusOr<bool> more = read_more(descriptor, name, text);
    TALLYRUN_TRY(more);
    if (!*more) return text;
  }
  return absl::OutOfRangeError(fmt::format("{} has more than {} bytes", name, bytes_max));
}

absl::StatusOr<std::string> read_file(const std::filesystem::path& path, std::size_t bytes_max) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (const int error = errno; descriptor < 0)
    return absl::ErrnoToStatus(error, "cannot read " + path.string());
  // A pipe or a device may never end.
  constexpr std::size_t kSizelessBytesMax = 64 << 20;
  if (struct stat file{}; ::fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode))
    bytes_max = std::min(bytes_max, kSizelessBytesMax);
  absl::StatusOr<std::string> text = read_all(descriptor, path.string(), bytes_max);
  ::close(descriptor);
  return text;
}

}  // namespace tallyrun
