#include "lab/member/disk.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "lab/load/payloads.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab::member {

namespace fs = std::filesystem;

absl::StatusOr<Rate> measure_writing(const fs::path& folder, Duration span) {
  constexpr std::size_t kWriteBytes = 8 << 20, kWritesPerSync = 32, kFileWritesMax = 512, kHugePage = 2 << 20;
  const wan::Descriptor file{::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600)};
  if (!file.valid()) return absl::ErrnoToStatus(errno, "cannot write with O_DIRECT in " + folder.string());
  const std::unique_ptr<void, decltype(&std::free)> memory{std::aligned_alloc(kHugePage, kWriteBytes),
                                                           std::free};
  ::madvise(memory.get(), kWriteBytes, MADV_HUGEPAGE);
  const MutableByteView bytes{static_cast<std::uint8_t*>(memory.get()), kWriteBytes};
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

}  // namespace tallyrun::lab::member
