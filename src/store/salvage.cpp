#include "store/salvage.h"

#include <algorithm>

#include "base/try.h"
#include "store/blocks.h"
#include "store/opener.h"

namespace tallyrun::store {

absl::StatusOr<Salvage> salvage(FileSystem& files, const std::string& directory,
                                const std::function<absl::Status(const StoredBlock&)>& visit) {
  Log log{files, {.directory = directory, .access = Access::kRead}};
  TALLYRUN_TRY(open_log(log));
  if (log.options().store != Store::kOrigin)
    return absl::InvalidArgumentError(directory + " is a replica store, and not an origin log");
  const MemberId origin = log.options().owner.member;
  const Extent extent = log.catalog.extent(origin);
  Salvage found;
  for (Offset offset = extent.begin.offset; offset < extent.end.offset;) {
    const absl::StatusOr<StoredBlock> block = read_block(log, origin, &Place::offset, offset);
    if (block.ok()) {
      TALLYRUN_TRY(visit(*block));
      offset = block->range().end;
      continue;
    }
    const std::vector<Damage> holes = log.catalog.unreadable();
    const auto hole = std::ranges::find_if(holes, [&](const Damage& it) { return offset < it.range.end; });
    if (hole == holes.end() || offset < hole->range.begin) return block.status();
    // If the hole has two causes, the one that is not final counts.
    const bool is_lost = std::ranges::any_of(log.catalog.damage(), [&](const Damage& it) {
      return it.range.begin <= offset && it.range.end == hole->range.end;
    });
    (is_lost ? found.damaged_bytes : found.unread_bytes) += hole->range.end - offset;
    offset = hole->range.end;
  }
  return found;
}

}  // namespace tallyrun::store
