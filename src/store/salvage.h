#pragma once

#include <functional>

#include "store/file_system.h"
#include "store/stream.h"

namespace tallyrun::store {

struct Salvage {
  std::uint64_t damaged_bytes = 0;
  std::uint64_t unread_bytes = 0;  // the disk has refused, so they may be intact
};

// Shows each intact block of an origin log that no node uses, in order, also those behind damage. Changes
// nothing, and ends at the first error of `visit`.
absl::StatusOr<Salvage> salvage(FileSystem& files, const std::string& directory,
                                const std::function<absl::Status(const StoredBlock&)>& visit);

}  // namespace tallyrun::store
