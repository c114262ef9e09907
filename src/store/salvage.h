#pragma once

#include <functional>

#include "store/file_system.h"
#include "store/stream.h"

namespace tallyrun::store {

struct Salvage {
  std::uint64_t damaged_bytes = 0;
  // Before the first intact block of segments without a manifest, or after the last. Nothing says whether
  // they are damaged blocks, or were never confirmed, or are what a spare held.
  std::uint64_t stray_bytes = 0;
  std::uint64_t unread_bytes =
      0;                   // the disk has refused, or nothing shows how to read them: they may be intact
  bool is_in_use = false;  // so the log itself was left to its node
};

struct Salvager {
  std::function<absl::Status(const StoredBlock&)> on_block;  // an error ends the salvage
  // The blocks that come next need not be of the same history as those so far.
  std::function<void()> on_break = [] {};
};

// Shows each intact block in an origin log's directory, also those behind damage: first those of segments
// that have lost their manifest, and then those of the log, in order, unless a node uses it. Changes nothing.
absl::StatusOr<Salvage> salvage(FileSystem& files, const std::string& directory, const Salvager& salvager);

}  // namespace tallyrun::store
