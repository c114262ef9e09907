#include <algorithm>
#include <bit>

#include "base/try.h"
#include "store/checksum.h"
#include "store/log.h"

namespace tallyrun::store {
namespace {

// Bounds the entries in memory, about 2 MB, and the time that a restart spends on small records.
constexpr std::size_t kSegmentRecordsMax = 32768;
constexpr std::uint64_t kSegmentBytesMax = 1 << 30;

std::vector<Outgoing> prepare(Offset offset, std::span<const ledger::HashedBlock> blocks) {
  std::vector<Outgoing> prepared;
  prepared.reserve(blocks.size());
  for (const ledger::HashedBlock& block : blocks) {
    prepared.push_back({&block, offset, checksum(block.bytes.view())});
    offset += block.bytes.size();
  }
  return prepared;
}

}  // namespace

absl::Status Log::append(std::span<const ledger::HashedBlock> blocks) {
  const MemberId origin = blocks.front().header.origin;
  std::vector<Outgoing> prepared = prepare(0, blocks);
  const std::lock_guard appending{append_mutex_};
  ledger::Tip end = extent(origin).end;
  for (Outgoing& outgoing : prepared) {
    const ledger::BlockHeader& header = outgoing.block->header;
    if (header.origin != origin || !header.follows(end)) {
      return absl::InvalidArgumentError("the block does not follow the end of its stream");
    }
    outgoing.offset = end.offset;
    end = outgoing.block->tip_after(end);
  }
  return latch_.note(write(prepared, &end));
}

absl::Status Log::restore(Offset offset, std::span<const ledger::HashedBlock> blocks,
                          std::uint64_t proven_in) {
  const std::vector<Outgoing> prepared = prepare(offset, blocks);
  const std::lock_guard appending{append_mutex_};
  if (proven_in != history()) return absl::OkStatus();
  return latch_.note(write(prepared, nullptr));
}

void Log::trim(MemberId origin, const ledger::Tip& tip) {
  const std::lock_guard guard{mutex_};
  if (tip.offset == 0) return;
  StreamIndex& stream = streams_[origin];
  if (tip.offset <= stream.extent.begin.offset) return;
  stream.extent.begin = tip;
  if (tip.offset >= stream.extent.end.offset && tip != stream.extent.end) {
    stream.extent.end = tip;
    needs_all_copies_ = true;
  }
  stream.drop_trimmed();
  changed_ = true;
}

absl::Status Log::write(std::span<const Outgoing> blocks, const ledger::Tip* end) {
  TALLYRUN_TRY(latch_.status());
  TALLYRUN_TRY(make_room());
  std::uint64_t position = active_->size;
  if (const absl::Status written = active_->file->write_records(position, blocks).status(); !written.ok()) {
    // Durably, or a power loss could bring back a block whose batches were refused.
    TALLYRUN_TRY(fatal(active_->file->file().truncate(position)));
    TALLYRUN_TRY(fatal(active_->file->file().sync()));
    return written;
  }
  active_records_ += blocks.size();
  for (const Outgoing& outgoing : blocks) {
    cache_.put({active_->number, position}, {outgoing.block->bytes, outgoing.block->hash});
    position += kRecordHeaderBytes + outgoing.block->bytes.size();
  }

  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[blocks.front().block->header.origin];
  for (const Outgoing& outgoing : blocks) {
    stream.insert(outgoing.entry(active_->size), segments_[active_->number]);
    active_->size += kRecordHeaderBytes + outgoing.block->bytes.size();
    written_since_plan_ += outgoing.block->bytes.size();
  }
  // The stream may have jumped past these blocks meanwhile.
  if (end && end->offset > stream.extent.end.offset) stream.extent.end = *end;
  active_->unsynced = changed_ = true;
  return absl::OkStatus();
}

// About an eighth of the store keeps the files few, and what trimming leaves behind small. The sizes come in
// steps, so that a spare is mostly just as large as the segment that takes it.
bool Log::active_is_full() const {
  if (active_records_ >= kSegmentRecordsMax) return true;
  if (active_->size < options_.segment_bytes) return false;
  std::uint64_t store_bytes = 0;
  const std::lock_guard guard{mutex_};
  for (const auto& [number, segment] : segments_) store_bytes += segment->size;
  return active_->size >=
         std::min({std::bit_floor(store_bytes / 8), 64 * options_.segment_bytes, kSegmentBytesMax});
}

absl::Status Log::make_room() {
  if (active_ && active_is_full()) TALLYRUN_TRY(seal_active());
  if (active_) return absl::OkStatus();

  TALLYRUN_TRY(spares_.take(next_segment_));
  absl::StatusOr<std::shared_ptr<const SegmentFile>> file = open_segment(next_segment_, Access::kWrite);
  TALLYRUN_TRY(file);
  const auto segment = std::make_shared<Segment>(Segment{.number = next_segment_, .file = *std::move(file)});
  active_records_ = 0;
  const std::lock_guard guard{mutex_};
  segments_[next_segment_++] = segment;
  active_ = segment.get();
  names_changed_ = true;
  return absl::OkStatus();
}

absl::Status Log::seal_active() {
  if (!active_) return absl::OkStatus();
  std::unique_lock guard{mutex_};
  const std::shared_ptr<Segment> segment = segments_[active_->number];
  guard.unlock();
  TALLYRUN_TRY(seal(segment));
  guard.lock();
  active_ = nullptr;
  return absl::OkStatus();
}

// A table only saves memory and time. On a full disk the segment goes without, and its entries stay here.
absl::Status Log::seal(const std::shared_ptr<Segment>& segment) {
  Table table{.position = segment->size};
  std::unique_lock guard{mutex_};
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) {
      if (run.segment != segment) continue;
      std::copy_if(run.entries.begin(), run.entries.end(), std::back_inserter(table.entries),
                   [&](const Entry& entry) { return run.has(entry); });
    }
  }
  guard.unlock();

  const absl::StatusOr<std::uint64_t> size = segment->file->write_table(table);
  if (absl::IsResourceExhausted(size.status())) return fatal(segment->file->file().truncate(table.position));
  TALLYRUN_TRY(size);
  TALLYRUN_TRY(fatal(segment->file->file().truncate(*size)));  // it may have been a longer spare
  guard.lock();
  segment->size = *size;
  segment->unsynced = changed_ = true;
  index_table(segment, table, [](const Entry&) { return true; });
  return absl::OkStatus();
}

void Log::index_table(const std::shared_ptr<Segment>& segment, const Table& table,
                      const std::function<bool(const Entry&)>& valid) {
  for (std::size_t first = 0, count = 1; first < table.entries.size(); first += count, count = 1) {
    const std::span<const Entry> rest = std::span{table.entries}.subspan(first);
    if (!valid(rest[0])) continue;
    while (count < std::min(rest.size(), Run::kEntriesMax) && rest[count].origin() == rest[0].origin() &&
           rest[count].begin == rest[count - 1].end() && valid(rest[count])) {
      ++count;
    }
    streams_[rest[0].origin()].insert(
        Run{.begin = rest[0].begin,
            .end = rest[count - 1].end(),
            .segment = segment,
            .table_position = static_cast<std::uint32_t>(table.position + first * sizeof(Entry)),
            .table_count = static_cast<std::uint32_t>(count),
            .table_checksum = checksum(bytes_of(rest.first(count)))});
  }
}

}  // namespace tallyrun::store
