#include "store/salvage.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "store/blocks.h"
#include "store/opener.h"
#include "store/orphans.h"

namespace tallyrun::store {

namespace {

// By what follows a segment's name, which is nothing for those of the log.
absl::StatusOr<std::map<std::string, Orphans>> list_segments(FileSystem& files,
                                                             const std::string& directory) {
  const absl::StatusOr<std::vector<std::string>> names = files.list(directory);
  TALLYRUN_TRY(names);
  std::map<std::string, Orphans> segments;
  for (const std::string& name : *names) {
    const std::size_t end = std::min(name.find(kOrphanInfix), name.size());
    if (const std::optional<std::uint64_t> number = segment_number(name.substr(0, end)))
      segments[name.substr(end)][*number] = fmt::format("{}/{}", directory, name);
  }
  return segments;
}

bool is_in_use(FileSystem& files, const std::string& directory) {
  const absl::StatusOr<std::unique_ptr<File>> lock = files.open(directory + "/lock", Access::kRead);
  return lock.ok() && absl::IsFailedPrecondition((*lock)->lock());
}

absl::Status salvage_log(Log& log, const Salvager& salvager, Salvage& found) {
  if (log.options().store != Store::kOrigin)
    return absl::InvalidArgumentError(log.options().directory + " is a replica store, and not an origin log");
  const MemberId origin = log.options().owner.member;
  const Extent extent = log.catalog.extent(origin);
  for (Offset offset = extent.begin.offset; offset < extent.end.offset;) {
    const absl::StatusOr<StoredBlock> block = read_block(log, origin, &Place::offset, offset);
    if (block.ok()) {
      TALLYRUN_TRY(salvager.on_block(*block));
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
  for (const StoredBlock& block : log.only_carried) TALLYRUN_TRY(salvager.on_block(block));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Salvage> salvage(FileSystem& files, const std::string& directory, const Salvager& salvager) {
  const absl::StatusOr<std::map<std::string, Orphans>> segments = list_segments(files, directory);
  TALLYRUN_TRY(segments);
  Salvage found;
  for (const auto& [suffix, orphans] : *segments) {
    if (!suffix.empty()) TALLYRUN_TRY(salvage_orphans(files, orphans, salvager, found));
  }
  const bool has_orphans = segments->size() > segments->count("");
  found.is_in_use = has_orphans && is_in_use(files, directory);
  if (found.is_in_use) return found;

  Log log{files, {.directory = directory, .access = Access::kRead}};
  const absl::Status opened = open_log(log).status();
  if (!is_damage(opened) || segments->empty()) {
    TALLYRUN_TRY(opened);
    TALLYRUN_TRY(salvage_log(log, salvager, found));
  } else if (segments->contains("")) {
    TALLYRUN_TRY(salvage_orphans(files, segments->at(""), salvager, found));
  }
  return found;
}

}  // namespace tallyrun::store
