#include "lab/run/disk_usage.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab {

namespace fs = std::filesystem;

// Files and the process come and go meanwhile, and a file may be met under two names.
std::uint64_t allocated_bytes(std::span<const fs::path> folders, std::optional<pid_t> process) {
  std::uint64_t bytes = 0;
  absl::flat_hash_set<std::pair<dev_t, ino_t>> counted;
  const auto count = [&](const fs::path& file) {
    struct stat facts {};
    if (::stat(file.c_str(), &facts) != 0 || !S_ISREG(facts.st_mode)) return;
    if (counted.insert({facts.st_dev, facts.st_ino}).second) bytes += facts.st_blocks * S_BLKSIZE;
  };
  std::error_code gone;
  std::vector<std::string> prefixes;
  for (const fs::path& folder : folders) {
    prefixes.push_back(fs::weakly_canonical(folder, gone) / "");
    for (fs::recursive_directory_iterator file{folder, gone}, end; file != end; file.increment(gone))
      count(*file);
  }
  if (!process) return bytes;
  const fs::path descriptors = "/proc/" + std::to_string(*process) + "/fd";
  for (fs::directory_iterator open{descriptors, gone}, end; open != end; open.increment(gone)) {
    const std::string name = fs::read_symlink(*open, gone);
    if (std::ranges::any_of(prefixes, [&](const std::string& prefix) { return name.starts_with(prefix); }))
      count(*open);
  }
  return bytes;
}

void evict_older_than(const fs::path& folder, Duration age) {
  const std::time_t before = std::time(nullptr) - std::chrono::ceil<std::chrono::seconds>(age).count();
  std::error_code gone;  // files come and go meanwhile
  for (fs::recursive_directory_iterator entry{folder, gone}, end; entry != end; entry.increment(gone)) {
    const wan::Descriptor file{::open(entry->path().c_str(), O_RDONLY | O_CLOEXEC)};
    if (struct stat facts{}; ::fstat(file.get(), &facts) == 0 && facts.st_mtime <= before)
      ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace tallyrun::lab
