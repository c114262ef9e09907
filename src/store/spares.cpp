#include "store/spares.h"

#include "base/try.h"

namespace tallyrun::store {
namespace {

std::optional<SizedSegment> pop(std::deque<SizedSegment>& queue) {
  if (queue.empty()) return std::nullopt;
  const SizedSegment first = queue.front();
  queue.pop_front();
  return first;
}

}  // namespace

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
  if (step.to_shrink) TALLYRUN_TRY(shrink(*step.to_shrink));
  TALLYRUN_TRY(keep(step.to_keep));
  return !step.to_remove.empty() || !step.to_keep.empty() || step.to_shrink;
}

// A step is short, since records are written by the same thread, and since a sync may wait for the disk to
// free what it removes. So a large file goes in slices. It becomes a spare first, which no start looks into.
Spares::Step Spares::plan_step() {
  constexpr std::size_t kFilesMax = 64;
  const std::lock_guard guard{mutex_};
  std::uint64_t kept_bytes = 0, removed_bytes = 0;
  for (const SizedSegment& spare : spares_) kept_bytes += spare.size;
  Step step{.to_shrink = pop(shrinking_)};
  for (std::size_t files = 0; files < kFilesMax && removed_bytes < slice_bytes_ && !step.to_shrink; ++files) {
    const bool has_surplus = kept_bytes > bytes_wanted_;
    std::deque<SizedSegment>& queue = has_surplus ? spares_ : retired_;
    if (queue.empty()) break;
    const SizedSegment next = queue.front();
    queue.pop_front();
    const bool is_large = next.size > slice_bytes_;
    if (has_surplus && is_large) {
      step.to_shrink = next;
    } else if (is_large || (next.size > 0 && kept_bytes + next.size <= bytes_wanted_)) {
      step.to_keep.push_back(next);
      kept_bytes += next.size;
    } else {
      step.to_remove.push_back(path_of(next.number, has_surplus ? kSuffix : ""));
      removed_bytes += next.size;
      if (has_surplus) kept_bytes -= next.size;
    }
  }
  return step;
}

absl::Status Spares::shrink(SizedSegment spare) {
  const std::string path = path_of(spare.number, kSuffix);
  if (spare.size > slice_bytes_) {
    spare.size -= slice_bytes_;
    const absl::StatusOr<std::unique_ptr<File>> file = files_.open(path, Access::kWrite);
    if (file.ok() && (*file)->truncate(spare.size).ok()) {
      const std::lock_guard guard{mutex_};
      shrinking_.push_back(spare);
      return absl::OkStatus();
    }
  }
  return remove_if_there(files_, path);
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
  std::unique_lock lock{mutex_};
  const std::optional<SizedSegment> spare = pop(spares_);
  lock.unlock();
  if (!spare) return absl::OkStatus();
  const std::string path = path_of(spare->number, kSuffix);
  return files_.rename(path, path_of(number)).ok() ? absl::OkStatus() : remove_if_there(files_, path);
}

std::string Spares::path_of(std::uint64_t number, std::string_view suffix) const {
  return directory_ + '/' + segment_name(number) + std::string{suffix};
}

}  // namespace tallyrun::store
