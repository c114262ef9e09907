// One directory of segments with its manifest: the origin log or the replica store. It only wires its parts.
// Their calls are Archive's, and archive.h says what they do.
#pragma once

#include "store/block_reader.h"
#include "store/committer.h"

namespace tallyrun::store {

struct Log {
  Log(FileSystem& files, LogOptions options) : directory{files, std::move(options)} {}

  const LogOptions& options() const { return directory.options; }
  Usage usage() const {
    Usage usage = catalog.usage();
    usage.free_bytes = directory.free_bytes();
    const Room& room = usage.room = appender.measure_room(usage.free_bytes);
    const std::uint64_t largest = catalog.largest_stream_bytes();
    usage.room_bytes = room.until_full(largest);
    usage.is_full = room.for_stream(largest) < options().segment_bytes / 8;
    return usage;
  }

  // The origin log is never padded: `resubmit` must find its records by their lengths alone.
  void plan() {
    constexpr std::uint64_t kPlansAhead = 8;
    const std::uint64_t written = catalog.take_bytes_written();
    spares.set_bytes_wanted(std::min(kPlansAhead * written, directory.free_bytes() / 4));
    if (options().store == Store::kReplicas) appender.plan(written);
  }

  // Room comes first, and then memory.
  absl::StatusOr<bool> tidy() {
    TALLYRUN_TRY(directory.latch.status());
    absl::StatusOr<bool> has_worked = spares.reclaim();
    TALLYRUN_TRY(directory.latch.note(has_worked.status()));
    if (*has_worked || indexer.fold([&] { return committer.sync(); }).value_or(false)) return true;
    has_worked = indexer.unfold_trimmed();
    if (has_worked.value_or(false)) TALLYRUN_TRY(committer.sync());
    return has_worked;
  }

  Directory directory;
  Catalog catalog;
  BlockCache cache{options().cache_bytes};
  Spares spares{directory.files, options().directory, options().slice_bytes};
  Indexer indexer{directory, catalog};
  BlockReader reader{directory, catalog, indexer, cache};
  Appender appender{directory, catalog, cache, spares};
  Committer committer{directory, catalog, appender, spares};
  // If it is only read: the blocks behind the streams' ends that a start would append from their carried
  // copies.
  std::vector<StoredBlock> only_carried;
};

}  // namespace tallyrun::store
