// The files of a log, as a start finds them.
#pragma once

#include <set>

#include "store/index_file.h"
#include "store/manifest.h"

namespace tallyrun::store {

struct Inventory {
  // Those that no index file stands for, rising.
  std::vector<std::uint64_t> segments;
  // The index files to go by, but not those below them, by their last segments.
  std::map<std::uint64_t, IndexSummary> indexes;
  std::set<std::uint64_t> unused_indexes;
  std::uint64_t next_index = 1;
  std::vector<std::string> spares;
  bool has_log_set_aside = false;

  // All index files count as unused.
  static absl::StatusOr<Inventory> take(const Directory& directory);
  // Puts to use those that are whole, agree with the manifest, and lack none of their files. Without one, a
  // start goes by the files below it, and so finds what is wrong.
  absl::Status adopt_indexes(const Directory& directory, const Manifest& manifest);
};

}  // namespace tallyrun::store
