#include "store/appender.h"

#include <algorithm>
#include <bit>

#include "store/checksum.h"

namespace tallyrun::store {
namespace {

// Bounds the entries in memory, about 2 MB, and the time that a restart spends on small records.
constexpr std::size_t kSegmentRecordsMax = 32768;
constexpr std::uint64_t kSegmentBytesMax = 1 << 30;
constexpr std::uint64_t kPlenty = std::uint64_t{1} << 50;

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

absl::Status Appender::append(std::span<const ledger::HashedBlock> blocks) {
  const MemberId origin = blocks.front().header.origin;
  std::vector<Outgoing> prepared = prepare(0, blocks);
  const std::lock_guard appending{mutex_};
  ledger::Tip end = catalog_.extent(origin).end;
  for (Outgoing& outgoing : prepared) {
    const ledger::BlockHeader& header = outgoing.block->header;
    if (header.origin != origin || !header.follows(end)) {
      return absl::InvalidArgumentError("the block does not follow the end of its stream");
    }
    outgoing.offset = end.offset;
    end = outgoing.block->tip_after(end);
  }
  return directory_.latch.note(write(prepared, &end));
}

absl::Status Appender::restore(Offset offset, std::span<const ledger::HashedBlock> blocks,
                               std::uint64_t history) {
  const std::vector<Outgoing> prepared = prepare(offset, blocks);
  const std::lock_guard appending{mutex_};
  if (history != catalog_.history()) return absl::OkStatus();
  return directory_.latch.note(write(prepared, nullptr));
}

absl::Status Appender::write(std::span<const Outgoing> blocks, const ledger::Tip* end) {
  TALLYRUN_TRY(directory_.latch.status());
  // If the disk cannot be measured, the write will tell.
  const Room room = measure_room(directory_.files.free_bytes(directory_.options.directory).value_or(kPlenty));
  TALLYRUN_TRY(check_fit(blocks, /*is_copy=*/end == nullptr, room));
  TALLYRUN_TRY(make_room(room));
  const std::shared_ptr<const Segment> active = catalog_.active();
  std::uint64_t position = active->size;
  if (const absl::Status written = active->file->write_records(position, blocks, spare_bytes_).status();
      !written.ok()) {
    // Durably, or a power loss could bring back a block whose batches were refused.
    TALLYRUN_TRY(fatal(active->file->file().truncate(position)));
    TALLYRUN_TRY(active->file->file().sync());
    return written;
  }
  active_records_ += blocks.size();
  for (const Outgoing& outgoing : blocks) {
    cache_.put({active->number, position}, {outgoing.block->bytes, outgoing.block->hash});
    position += kRecordHeaderBytes + outgoing.block->bytes.size();
  }
  catalog_.on_written(blocks, end);
  return absl::OkStatus();
}

Room Appender::measure_room(std::uint64_t free_bytes) const {
  Room room{.has_replicas = directory_.options.store == Store::kReplicas || neighbour_ != nullptr,
            .segment_bytes = directory_.options.segment_bytes,
            .free_bytes = free_bytes};
  for (const Catalog* catalog : {&std::as_const(catalog_), neighbour_}) {
    if (catalog == nullptr) continue;
    room.used_bytes += catalog->usage().used_bytes;
    room.streams += catalog->stream_count();
  }
  return room;
}

absl::Status Appender::check_fit(std::span<const Outgoing> blocks, bool is_copy, const Room& room) const {
  std::uint64_t bytes = 0;
  for (const Outgoing& outgoing : blocks) bytes += kRecordHeaderBytes + outgoing.block->bytes.size();
  const Extent extent = catalog_.extent(blocks.front().block->header.origin);
  if (bytes <= (is_copy ? room.for_copies() : room.for_stream(extent.bytes()))) return absl::OkStatus();
  return absl::ResourceExhaustedError("no space left for blocks in " + directory_.options.directory);
}

// About an eighth of the store keeps the files few, and what trimming leaves behind small. But a segment that
// was a spare keeps that size, or the kernel would free its pages in one turn and clear new ones in the next.
bool Appender::is_full(const Segment& active, const Room& room) const {
  const std::uint64_t least = directory_.options.segment_bytes;
  if (active_records_ >= kSegmentRecordsMax || active.size >= room.segment_bytes_max()) return true;
  if (active.size < least) return false;
  const std::uint64_t wanted = spare_bytes_ >= least ? spare_bytes_ : catalog_.usage().used_bytes / 8;
  return active.size >= std::min(std::bit_floor(wanted), kSegmentBytesMax);
}

absl::Status Appender::make_room(const Room& room) {
  if (const std::shared_ptr<const Segment> active = catalog_.active()) {
    if (!is_full(*active, room)) return absl::OkStatus();
    TALLYRUN_TRY(seal_active());
  }
  const std::uint64_t number = catalog_.next_segment();
  TALLYRUN_TRY(spares_.take(number));
  absl::StatusOr<std::shared_ptr<const SegmentFile>> file = directory_.open_segment(number, Access::kWrite);
  TALLYRUN_TRY(file);
  active_records_ = 0;
  spare_bytes_ = (*file)->file().size().value_or(0);
  catalog_.begin_segment(*std::move(file));
  return absl::OkStatus();
}

absl::Status Appender::seal_active() {
  const std::shared_ptr<Segment> active = catalog_.active();
  if (!active) return absl::OkStatus();
  TALLYRUN_TRY(seal(active));
  catalog_.end_segment();
  return absl::OkStatus();
}

// A table only saves memory and time. On a full disk the segment goes without, and its entries stay in
// memory. So does one with damage, which may pass.
absl::Status Appender::seal(const std::shared_ptr<Segment>& segment) {
  const Table table = catalog_.table_of(segment);
  const auto go_without = [&] { return fatal(segment->file->file().truncate(table.position)); };
  if (catalog_.may_hide_blocks(*segment)) return go_without();
  const absl::StatusOr<std::uint64_t> size = segment->file->write_table(table);
  if (absl::IsResourceExhausted(size.status())) return go_without();
  TALLYRUN_TRY(size);
  TALLYRUN_TRY(fatal(segment->file->file().truncate(*size)));  // it may have been a longer spare
  catalog_.on_sealed(segment, table, *size);
  return absl::OkStatus();
}

}  // namespace tallyrun::store
