#include "store/spares.h"

#include "base/try.h"

namespace tallyrun::store {

void Spares::set_bytes_wanted(std::uint64_t bytes) {
  const std::lock_guard guard{mutex_};
  bytes_wanted_ = bytes;
}

void Spares::retire(std::span<const SizedSegment> segments) {
  const std::lock_guard guard{mutex_};
  retired_.insert(retired_.end(), segments.begin(), segments.end());
}

absl::StatusOr<bool> Spares::reclaim() {
  const Step step = plan_step();
  for (const std::string& path : step.to_remove) TALLYRUN_TRY(remove_if_there(files_, path));
  TALLYRUN_TRY(keep(step.to_keep));
  return !step.to_remove.empty() || !step.to_keep.empty();
}

// A step is short, since records are written by the same thread.
Spares::Step Spares::plan_step() {
  constexpr std::size_t kFilesMax = 64;
  constexpr std::uint64_t kRemovedBytesMax = 64 << 20;
  const std::lock_guard guard{mutex_};
  std::uint64_t kept_bytes = 0, removed_bytes = 0;
  for (const SizedSegment& spare : spares_) kept_bytes += spare.size;
  Step step;
  for (std::size_t files = 0; files < kFilesMax && removed_bytes < kRemovedBytesMax; ++files) {
    const bool has_surplus = kept_bytes > bytes_wanted_;
    std::deque<SizedSegment>& queue = has_surplus ? spares_ : retired_;
    if (queue.empty()) break;
    const SizedSegment next = queue.front();
    queue.pop_front();
    if (next.size > 0 && kept_bytes + next.size <= bytes_wanted_) {
      step.to_keep.push_back(next);
      kept_bytes += next.size;
      continue;
    }
    step.to_remove.push_back(path_of(next.number, has_surplus ? kSuffix : ""));
    removed_bytes += next.size;
    if (has_surplus) kept_bytes -= next.size;
  }
  return step;
}

absl::Status Spares::keep(std::span<const SizedSegment> segments) {
  std::vector<SizedSegment> kept;
  for (const SizedSegment& segment : segments) {
    // A full disk may have no room for the longer name.
    if (files_.rename(path_of(segment.number), path_of(segment.number, kSuffix)).ok()) {
      kept.push_back(segment);
    } else {
      TALLYRUN_TRY(remove_if_there(files_, path_of(segment.number)));
    }
  }
  if (kept.empty()) return absl::OkStatus();
  // Or a power loss could leave new bytes under an old segment's name.
  if (absl::Status synced = files_.sync_directory(directory_); !synced.ok()) {
    for (const SizedSegment& spare : kept)
      TALLYRUN_TRY(remove_if_there(files_, path_of(spare.number, kSuffix)));
    return synced;
  }
  const std::lock_guard guard{mutex_};
  spares_.insert(spares_.end(), kept.begin(), kept.end());
  return absl::OkStatus();
}

absl::Status Spares::take(std::uint64_t number) {
  const std::optional<SizedSegment> spare = pop();
  if (!spare) return absl::OkStatus();
  const std::string path = path_of(spare->number, kSuffix);
  return files_.rename(path, path_of(number)).ok() ? absl::OkStatus() : remove_if_there(files_, path);
}

std::string Spares::path_of(std::uint64_t number, std::string_view suffix) const {
  return directory_ + '/' + segment_name(number) + std::string{suffix};
}

std::optional<SizedSegment> Spares::pop() {
  const std::lock_guard guard{mutex_};
  if (spares_.empty()) return std::nullopt;
  const SizedSegment spare = spares_.front();
  spares_.pop_front();
  return spare;
}

}  // namespace tallyrun::store
