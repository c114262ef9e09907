#pragma once

#include "store/file_system.h"

namespace tallyrun::store {

inline constexpr std::uint32_t kFormatVersion = 3;

// One small value in several files, NAME.0, NAME.1 and so on. They are overwritten in place, which is far
// cheaper than a rename, and one at a time, so that a power loss can tear only one. One thread at a time.
class Mirror {
 public:
  Mirror(FileSystem& files, std::string directory, std::string name, unsigned copies)
      : files_{files}, directory_{std::move(directory)}, name_{std::move(name)}, copies_{copies} {}

  struct Found {
    Bytes value;                       // the newest
    std::vector<std::string> spoiled;  // copies that are torn, damaged or missing
  };
  // Comes before any write. NOT_FOUND if no write ever finished, DATA_LOSS if every copy is spoiled,
  // and FAILED_PRECONDITION for a newer format.
  absl::StatusOr<Found> read();

  // Afterwards, a value of this size needs no more of the disk.
  absl::Status reserve(std::size_t value_bytes);
  // Replaces the oldest copy. Should that be damaged later, the value before comes back.
  absl::Status write_one(ByteView value) { return write(value, 1); }
  absl::Status write_all(ByteView value) { return write(value, copies_); }

 private:
  std::string path(unsigned copy) const { return directory_ + '/' + name_ + '.' + std::to_string(copy); }
  absl::Status write(ByteView value, unsigned copies);

  FileSystem& files_;
  std::string directory_;
  std::string name_;
  unsigned copies_;
  std::uint64_t generation_ = 0;
  unsigned oldest_ = 0;
  std::size_t reserved_bytes_ = 0;
};

}  // namespace tallyrun::store
