#include "store/spares.h"

#include "base/try.h"
#include "store/segment.h"

namespace tallyrun::store {

absl::Status Spares::set_bytes_wanted(std::uint64_t bytes_wanted) {
  bytes_wanted_ = bytes_wanted;
  while (bytes() > bytes_wanted_) {
    if (const std::optional<Unused> spare = pop()) TALLYRUN_TRY(remove(path_of(spare->number, kSuffix)));
  }
  return absl::OkStatus();
}

absl::Status Spares::retire(std::span<const Unused> segments) {
  std::vector<Unused> kept;
  std::uint64_t total = segments.empty() ? 0 : bytes();
  for (const Unused& segment : segments) {
    const std::string path = path_of(segment.number);
    const bool wanted = segment.size > 0 && total + segment.size <= bytes_wanted_;
    // A full disk may have no room for the longer name.
    if (wanted && files_.rename(path, path_of(segment.number, kSuffix)).ok()) {
      kept.push_back(segment);
      total += segment.size;
    } else {
      TALLYRUN_TRY(remove(path));
    }
  }
  if (kept.empty()) return absl::OkStatus();
  // Or a power loss could leave new bytes under an old segment's name.
  if (absl::Status synced = files_.sync_directory(directory_); !synced.ok()) {
    for (const Unused& spare : kept) TALLYRUN_TRY(remove(path_of(spare.number, kSuffix)));
    return synced;
  }
  const std::lock_guard guard{mutex_};
  spares_.insert(spares_.end(), kept.begin(), kept.end());
  return absl::OkStatus();
}

absl::Status Spares::take(std::uint64_t number) {
  const std::optional<Unused> spare = pop();
  if (!spare) return absl::OkStatus();
  const std::string path = path_of(spare->number, kSuffix);
  return files_.rename(path, path_of(number)).ok() ? absl::OkStatus() : remove(path);
}

std::string Spares::path_of(std::uint64_t number, std::string_view suffix) const {
  return directory_ + '/' + segment_name(number) + std::string{suffix};
}

// Somebody may have removed it by hand.
absl::Status Spares::remove(const std::string& path) {
  const absl::Status removed = files_.remove(path);
  return absl::IsNotFound(removed) ? absl::OkStatus() : removed;
}

std::uint64_t Spares::bytes() const {
  const std::lock_guard guard{mutex_};
  std::uint64_t total = 0;
  for (const Unused& spare : spares_) total += spare.size;
  return total;
}

std::optional<Spares::Unused> Spares::pop() {
  const std::lock_guard guard{mutex_};
  if (spares_.empty()) return std::nullopt;
  const Unused spare = spares_.front();
  spares_.pop_front();
  return spare;
}

}  // namespace tallyrun::store
