// A second copy of the blocks that the manifest carries. It is synced beside the first, so that a round takes
// one sync and yet outlives the loss of any two files.
//
// The manifest cannot hold it: with two copies under way, a power loss and one damage could take all three.
// For the like reason these files are two, and take turns.
#pragma once

#include <array>

#include "store/directory.h"

namespace tallyrun::store {

// One thread at a time.
class CarriedFiles {
 public:
  explicit CarriedFiles(Directory& directory) : directory_{directory} {}

  // The blocks that have come after the manifest of that generation, back to back.
  Bytes read_after(std::uint64_t generation) const;

  // Opens the next file. True if the directory must then be synced.
  absl::StatusOr<bool> prepare();
  // Whether that file takes so many bytes without growing.
  bool has_room_for(std::size_t bytes) const { return bytes <= files_[next_].size; }
  // Into that file, and syncs it. They come after the manifest of that generation.
  absl::Status write(std::uint64_t generation, std::span<const Slice> blocks);
  // Once all copies of the manifest are later.
  absl::Status remove();

 private:
  struct Open {
    std::unique_ptr<File> file;
    std::size_t size = 0;
  };

  std::string path(std::size_t index) const { return directory_.path_of("carried." + std::to_string(index)); }

  Directory& directory_;
  std::array<Open, 2> files_;
  std::size_t next_ = 0;
};

}  // namespace tallyrun::store
