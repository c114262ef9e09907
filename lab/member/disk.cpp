#include "lab/member/disk.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "lab/load/payloads.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab::member {

namespace fs = std::filesystem;

absl::StatusOr<Writing> measure_writing(const fs::path& folder, double file_bytes, Duration span) {
  constexpr std::size_t kWriteBytes = 8 << 20, kWritesPerSync = 32, kHugePage = 2 << 20;
  const wan::Descriptor file{::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600)};
  if (!file.valid()) return absl::ErrnoToStatus(errno, "cannot write with O_DIRECT in " + folder.string());
  const std::unique_ptr<void, decltype(&std::free)> memory{std::aligned_alloc(kHugePage, kWriteBytes),
                                                           std::free};
  ::madvise(memory.get(), kWriteBytes, MADV_HUGEPAGE);
  const MutableByteView bytes{static_cast<std::uint8_t*>(memory.get()), kWriteBytes};
  Payloads{1}.fill(0, 0, bytes);
  const std::size_t file_writes = static_cast<std::size_t>(file_bytes) / kWriteBytes + 1;
  const Instant began = Instant::clock::now();
  Instant now = began;
  Duration pause_max{};
  std::size_t writes = 0;
  while (now < began + span || writes % kWritesPerSync != 0) {
    if (::pwrite(file.get(), bytes.data(), bytes.size(),
                 static_cast<off_t>(writes % file_writes * kWriteBytes)) != std::ssize(bytes))
      return absl::ErrnoToStatus(errno, "cannot write in " + folder.string());
    if (++writes % kWritesPerSync == 0 && ::fdatasync(file.get()) != 0)
      return absl::ErrnoToStatus(errno, "cannot sync in " + folder.string());
    const Instant before = std::exchange(now, Instant::clock::now());
    pause_max = std::max(pause_max, now - before);
  }
  return Writing{Rate::of(static_cast<double>(writes * kWriteBytes), now - began), pause_max};
}

}  // namespace tallyrun::lab::member
