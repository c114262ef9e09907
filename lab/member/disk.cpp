#include "lab/member/disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "lab/load/payloads.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab::member {
namespace {

namespace fs = std::filesystem;

// Files come and go meanwhile.
template <typename Visit>
void for_each_file(const fs::path& folder, Visit visit) {
  std::error_code gone;
  for (fs::recursive_directory_iterator entry{folder, gone}, end; entry != end; entry.increment(gone)) {
    struct stat facts {};
    if (::stat(entry->path().c_str(), &facts) == 0 && S_ISREG(facts.st_mode)) visit(entry->path(), facts);
  }
}

}  // namespace

absl::StatusOr<Rate> measure_writing(const fs::path& folder, Duration span) {
  constexpr std::size_t kWriteBytes = 1 << 20, kWritesPerSync = 256, kFileWritesMax = 4096;
  const wan::Descriptor file{::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600)};
  if (!file.valid()) return absl::ErrnoToStatus(errno, "cannot write in " + folder.string());
  Bytes bytes(kWriteBytes);
  Payloads{1}.fill(0, 0, bytes);
  const Instant began = Instant::clock::now();
  std::size_t writes = 0;
  while (Instant::clock::now() < began + span) {
    for (std::size_t count = 0; count < kWritesPerSync; ++count, ++writes) {
      if (::pwrite(file.get(), bytes.data(), bytes.size(),
                   static_cast<off_t>(writes % kFileWritesMax * kWriteBytes)) != std::ssize(bytes))
        return absl::ErrnoToStatus(errno, "cannot write in " + folder.string());
    }
    if (::fdatasync(file.get()) != 0) return absl::ErrnoToStatus(errno, "cannot sync in " + folder.string());
  }
  return Rate::of(static_cast<double>(writes * kWriteBytes), Instant::clock::now() - began);
}

std::uint64_t bytes_in(const fs::path& folder) {
  std::uint64_t bytes = 0;
  for_each_file(folder,
                [&](const fs::path&, const struct stat& facts) { bytes += facts.st_blocks * S_BLKSIZE; });
  return bytes;
}

void evict_older_than(const fs::path& folder, Duration age) {
  const std::time_t before = std::time(nullptr) - std::chrono::ceil<std::chrono::seconds>(age).count();
  for_each_file(folder, [&](const fs::path& path, const struct stat& facts) {
    if (facts.st_mtime > before) return;
    const wan::Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  });
}

}  // namespace tallyrun::lab::member
