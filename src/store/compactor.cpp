#include "store/compactor.h"

namespace tallyrun::store {
namespace {

// As if the blocks had been mended. The old segment stays until a sync has made the copies durable.
absl::Status write_anew(Log& log, MemberId origin, Range range, std::uint64_t history,
                        std::size_t& bytes_left) {
  absl::Status written;
  const auto copy = [&](const Entry& entry, const Record& record) {
    absl::StatusOr<ledger::Block> parsed = ledger::parse_block(record.block);
    written = parsed.status();
    if (!parsed.ok()) return false;
    ledger::HashedBlock block{*std::move(parsed)};
    block.hash = record.hash;
    written = log.appender.restore(entry.begin.offset, {&block, 1}, history);
    bytes_left -= std::min<std::size_t>(bytes_left, entry.length);
    return written.ok() && bytes_left > 0 && entry.end().offset < range.end;
  };
  TALLYRUN_TRY(log.reader.walk(origin, &Place::offset, range.begin, BlockReader::Cache::kBypass, copy));
  return written;
}

absl::Status seal_if_active(Log& log, std::uint64_t segment) {
  const Appender::Pause pause = log.appender.pause();
  TALLYRUN_TRY(log.directory.latch.status());
  const std::shared_ptr<Segment> active = log.catalog.active();
  return active && active->number == segment ? log.directory.latch.note(log.appender.seal_active())
                                             : absl::OkStatus();
}

// It may lie below several levels of index files.
std::optional<std::uint64_t> find_sparsest(Log& log, std::uint64_t room_bytes) {
  constexpr int kUnfoldingsMax = 8;
  for (int unfoldings = 0;; ++unfoldings) {
    const auto sparsest = log.catalog.sparsest_segment(room_bytes, log.options().segment_bytes / 4);
    if (sparsest || unfoldings == kUnfoldingsMax || !log.indexer.unfold_sparsest().value_or(false))
      return sparsest;
  }
}

}  // namespace

absl::Status compact(Log& log, std::size_t bytes) {
  // While there is room, waiting is free: most segments soon empty by themselves.
  const Usage usage = log.usage();
  if (usage.room_bytes > usage.used_bytes / 8) return absl::OkStatus();

  const std::uint64_t history = log.catalog.history();
  // Only a segment that is at least half waste, so that copying always frees more than it writes. And only
  // one that can be emptied: a copy that stops half way takes the last room, and frees nothing.
  const std::uint64_t room_bytes = log.appender.measure_room(usage.free_bytes).for_copies();
  const std::optional<std::uint64_t> sparsest = find_sparsest(log, room_bytes);
  if (!sparsest) return absl::OkStatus();
  const Catalog::Ranges needed = log.catalog.ranges_in({*sparsest});
  TALLYRUN_TRY(seal_if_active(log, *sparsest));
  for (const auto& [origin, range] : needed) {
    if (bytes > 0) TALLYRUN_TRY(write_anew(log, origin, range, history, bytes));
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::store
