#pragma once

#include "base/try.h"
#include "store/failure.h"
#include "store/segment.h"
#include "store/stream.h"

namespace tallyrun::store {

struct LogOptions {
  std::string directory;
  // Access::kRead changes nothing, and takes these two from the manifest.
  Access access = Access::kWrite;
  Owner owner;
  Store store{};
  std::uint64_t segment_bytes = 0;
  std::size_t cache_bytes = 0;
  std::uint64_t check_at_open_bytes = 0;
  std::size_t roots_max = SIZE_MAX;
  std::uint64_t slice_bytes = UINT64_MAX;
};

// The files of one log. Opening it fills this in; after that only the latch changes.
struct Directory {
  FileSystem& files;
  LogOptions options;
  std::unique_ptr<File> lock;
  std::uint32_t salt = 0;
  Latch latch;

  std::string path_of(const std::string& name) const { return options.directory + '/' + name; }
  std::string path_of(std::uint64_t segment) const { return path_of(segment_name(segment)); }
  std::uint64_t free_bytes() const { return files.free_bytes(options.directory).value_or(0); }
  absl::StatusOr<std::shared_ptr<const SegmentFile>> open_segment(std::uint64_t number, Access access) const {
    absl::StatusOr<std::unique_ptr<File>> file = files.open(path_of(number), access);
    TALLYRUN_TRY(file);
    return std::make_shared<const SegmentFile>(*std::move(file), salt, number);
  }
};

}  // namespace tallyrun::store
