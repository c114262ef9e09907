// Files of trimmed segments. Removing a gigabyte takes the kernel a sixth of a second, so no sync waits for
// that. And some are kept for a moment to be written over. That spares the kernel from freeing and finding
// every page, which at a gigabyte a second costs more than the writing does.
//
// What a spare still holds is harmless: each checksum covers the segment's number, and that is new.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "store/segment.h"

namespace tallyrun::store {

// Any thread may call.
class Spares {
 public:
  static constexpr std::string_view kSuffix = ".spare";

  // `slice_bytes`: about how much is freed at once.
  Spares(FileSystem& files, std::string directory, std::uint64_t slice_bytes)
      : files_{files}, directory_{std::move(directory)}, slice_bytes_{slice_bytes} {}

  static bool is_spare(std::string_view name) { return name.ends_with(kSuffix); }

  // These two touch no disk. At first no spares are wanted.
  void set_bytes_wanted(std::uint64_t bytes);
  // Segments that nothing needs.
  void retire(std::span<const SizedSegment> segments);
  // Keeps or removes a few of those, or removes a few spares that are not wanted. False if there were none.
  absl::StatusOr<bool> reclaim();
  // Makes a spare the file of this new segment, if there is one.
  absl::Status take(std::uint64_t number);

 private:
  struct Step {
    std::vector<SizedSegment> to_keep;
    std::vector<std::string> to_remove;
    std::optional<SizedSegment> to_shrink;
  };

  std::string path_of(std::uint64_t number, std::string_view suffix = "") const;
  Step plan_step();
  absl::Status keep(std::span<const SizedSegment> segments);
  absl::Status shrink(SizedSegment spare);

  FileSystem& files_;
  const std::string directory_;
  const std::uint64_t slice_bytes_;
  std::mutex mutex_;  // never held while the disk works
  std::uint64_t bytes_wanted_ = 0;
  std::deque<SizedSegment> retired_, spares_, shrinking_;
};

}  // namespace tallyrun::store
