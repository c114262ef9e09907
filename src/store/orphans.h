// Segments whose manifest is lost, or whose stream has gone on without them. Nobody can say which of their
// blocks were trimmed, cut off or never confirmed, so no node goes by them. But they may hold the only copy
// of a batch.
#pragma once

#include <map>

#include "store/salvage.h"

namespace tallyrun::store {

// This is appended to their names, and then eight hexadecimal digits that rise from one loss to the next.
inline constexpr std::string_view kOrphanInfix = ".lost-";
// This follows if the node has set a whole log aside, and so nothing was damaged.
inline constexpr std::string_view kAsideSuffix = ".aside";
// Renames those of these segments that are there, as one loss.
absl::Status make_orphans(FileSystem& files, const std::string& directory,
                          std::span<const std::uint64_t> segments, std::string_view suffix = "");

// The paths of one log's segments, by their numbers.
using Orphans = std::map<std::uint64_t, std::string>;

// Shows each intact block, in the order in which they were written, and adds to `found`.
absl::Status salvage_orphans(FileSystem& files, const Orphans& orphans, const Salvager& salvager,
                             Salvage& found);

}  // namespace tallyrun::store
