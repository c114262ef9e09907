// Files of trimmed segments, kept for a moment to be written over. That spares the kernel from freeing and
// finding every page, which at a gigabyte a second costs more than the writing does.
//
// What such a file still holds is harmless: each checksum covers the segment's number, and that is new.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "store/file_system.h"

namespace tallyrun::store {

class Spares {
 public:
  struct Unused {
    std::uint64_t number = 0;
    std::uint64_t size = 0;
  };

  Spares(FileSystem& files, std::string directory) : files_{files}, directory_{std::move(directory)} {}

  static bool is_spare(std::string_view name) { return name.ends_with(kSuffix); }

  // One thread at a time calls these two.
  // Removes what is beyond this many bytes. At first none are wanted.
  absl::Status set_bytes_wanted(std::uint64_t bytes);
  // Keeps or removes segments that nothing needs.
  absl::Status retire(std::span<const Unused> segments);

  // Makes a spare the file of this new segment, if there is one.
  absl::Status take(std::uint64_t number);

 private:
  static constexpr std::string_view kSuffix = ".spare";

  std::string path_of(std::uint64_t number, std::string_view suffix = "") const;
  absl::Status remove(const std::string& path);
  std::uint64_t bytes() const;
  std::optional<Unused> pop();

  FileSystem& files_;
  const std::string directory_;
  std::uint64_t bytes_wanted_ = 0;
  mutable std::mutex mutex_;  // for the list; never held while the disk works
  std::deque<Unused> spares_;
};

}  // namespace tallyrun::store
