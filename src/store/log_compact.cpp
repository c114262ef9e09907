// Streams share segments, and a segment goes only when all its blocks are trimmed. So one stream that is kept
// for longer, or for ever because its origin has left, would keep the others' bytes on the disk too.
#include "base/try.h"
#include "store/log.h"

namespace tallyrun::store {
namespace {

// On the disk, without what is trimmed.
std::uint64_t bytes_needed(const Run& run, const Extent& extent) {
  const Place begin = run.begin.offset < extent.begin.offset ? Place::at(extent.begin) : run.begin;
  return run.end.offset - begin.offset +
         (run.end.height - begin.height) * (kRecordHeaderBytes + sizeof(Entry));
}

}  // namespace

absl::Status Log::compact(std::size_t bytes) {
  // While there is room, waiting is free: most segments soon empty by themselves.
  if (const Usage now = usage(); now.free_bytes > now.used_bytes / 4) return absl::OkStatus();

  std::vector<std::pair<MemberId, Range>> needed;
  std::unique_lock guard{mutex_};
  const std::optional<std::uint64_t> sparsest = sparsest_segment();
  if (!sparsest) return absl::OkStatus();
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) {
      if (run.segment->number != *sparsest) continue;
      needed.push_back({origin, {std::max(run.begin.offset, stream.extent.begin.offset), run.end.offset}});
    }
  }
  const std::uint64_t history = history_;
  guard.unlock();

  {
    const std::lock_guard appending{append_mutex_};
    TALLYRUN_TRY(latch_.status());
    if (active_ && active_->number == *sparsest) TALLYRUN_TRY(latch_.note(seal_active()));
  }
  for (const auto& [origin, range] : needed) {
    if (bytes > 0) TALLYRUN_TRY(write_anew(origin, range, history, bytes));
  }
  return absl::OkStatus();
}

absl::Status Log::plan_spares() {
  constexpr std::uint64_t kPlansAhead = 8;
  const std::lock_guard syncing{sync_mutex_};
  const std::uint64_t free_bytes = files_.free_bytes(options_.directory).value_or(0);
  std::unique_lock guard{mutex_};
  const std::uint64_t written = std::exchange(written_since_plan_, 0);
  guard.unlock();
  return spares_.set_bytes_wanted(std::min(kPlansAhead * written, free_bytes / 4));
}

// Only one that is at least half waste, so that copying always frees more than it writes.
std::optional<std::uint64_t> Log::sparsest_segment() const {
  std::map<std::uint64_t, std::uint64_t> needed;
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) needed[run.segment->number] += bytes_needed(run, stream.extent);
  }
  std::optional<std::uint64_t> sparsest;
  double share_least = 0.5;
  for (const auto& [number, bytes] : needed) {
    const Segment& segment = *segments_.at(number);
    const double share = static_cast<double>(bytes) / static_cast<double>(segment.size);
    if (share >= share_least || (&segment == active_ && segment.size < options_.segment_bytes / 4)) continue;
    sparsest = number;
    share_least = share;
  }
  return sparsest;
}

// As if the blocks had been mended. The old segment stays until a sync has made the copies durable.
absl::Status Log::write_anew(MemberId origin, Range range, std::uint64_t history, std::size_t& bytes_left) {
  absl::Status written;
  TALLYRUN_TRY(
      walk(origin, &Place::offset, range.begin, Cache::kBypass, [&](const Entry& entry, Record record) {
        absl::StatusOr<ledger::Block> parsed = ledger::parse_block(record.block);
        written = parsed.status();
        if (!parsed.ok()) return false;
        ledger::HashedBlock block{*std::move(parsed)};
        block.hash = record.hash;
        written = restore(entry.begin.offset, {&block, 1}, history);
        bytes_left -= std::min<std::size_t>(bytes_left, entry.length);
        return written.ok() && bytes_left > 0 && entry.end().offset < range.end;
      }));
  return written;
}

}  // namespace tallyrun::store
