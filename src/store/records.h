#pragma once

#include <map>

#include "store/failure.h"
#include "store/migration.h"
#include "store/mirror.h"
#include "store/stream.h"

namespace tallyrun::store {

// The archive's named records: a Mirror for each, and its value in memory.
class Records {
 public:
  Records(FileSystem& files, std::string directory) : files_{files}, directory_{std::move(directory)} {}

  // With Access::kWrite it also writes every record again, which renews spoiled copies and stores what was
  // migrated.
  absl::Status load(Access access, std::vector<std::string>& warnings, Migration migrate = unchanged);

  absl::Status put(std::string_view name, ByteView value, Haste haste);
  absl::Status settle();
  absl::Status reserve(std::string_view name, std::size_t value_bytes);
  absl::StatusOr<Bytes> get(std::string_view name) const;
  std::vector<std::string> names() const;

 private:
  // No record waits for another.
  struct Stored {
    Stored(FileSystem& files, const std::string& directory, std::string_view name);

    std::mutex mutex;
    Mirror mirror;
  };

  Stored& stored(std::string_view name);

  FileSystem& files_;
  const std::string directory_;

  mutable std::mutex mutex_;  // for both maps; never held while the disk works
  std::map<std::string, Stored, std::less<>> stored_;
  std::map<std::string, absl::StatusOr<Bytes>, std::less<>> values_;
};

}  // namespace tallyrun::store
