#include "store/appender.h"

#include <algorithm>
#include <bit>

#include "store/checksum.h"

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
  TALLYRUN_TRY(check_free_bytes(blocks, /*is_copy=*/end == nullptr));
  TALLYRUN_TRY(make_room());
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

// Blocks leave the last of a disk to the manifest and the records, without which nothing is trimmed: a record
// may have to grow, and some file systems need room even to overwrite. Copies may take most of it, since
// mending and compacting lead to more room.
absl::Status Appender::check_free_bytes(std::span<const Outgoing> blocks, bool is_copy) const {
  std::uint64_t needed = is_copy ? directory_.options.segment_bytes / 32
                                 : directory_.bytes_set_aside(catalog_.usage().used_bytes);
  if (!is_copy) needed += bytes_for_other_streams(blocks.front().block->header.origin);
  for (const Outgoing& outgoing : blocks) needed += kRecordHeaderBytes + outgoing.block->bytes.size();
  const std::string& directory = directory_.options.directory;
  if (directory_.files.free_bytes(directory).value_or(needed) >= needed) return absl::OkStatus();
  return absl::ResourceExhaustedError("no space left for blocks in " + directory);
}

// A stream is trimmed only as far as every member has it. Two members that had each filled a disk with
// another stream would wait for each other for ever. So the more a stream has, the more it leaves to the
// rest.
std::uint64_t Appender::bytes_for_other_streams(MemberId origin) const {
  if (directory_.options.store != Store::kReplicas) return 0;
  const Extent extent = catalog_.extent(origin);
  return (extent.end.offset - extent.begin.offset) / 16;
}

// About an eighth of the store keeps the files few, and what trimming leaves behind small. But a segment that
// was a spare keeps that size, or the kernel would free its pages in one turn and clear new ones in the next.
bool Appender::is_full(const Segment& active) const {
  const std::uint64_t least = directory_.options.segment_bytes;
  if (active_records_ >= kSegmentRecordsMax) return true;
  if (active.size < least) return false;
  const std::uint64_t wanted = spare_bytes_ >= least ? spare_bytes_ : catalog_.usage().used_bytes / 8;
  return active.size >= std::min({std::bit_floor(wanted), 64 * least, kSegmentBytesMax});
}

absl::Status Appender::make_room() {
  if (const std::shared_ptr<const Segment> active = catalog_.active()) {
    if (!is_full(*active)) return absl::OkStatus();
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
// memory.
absl::Status Appender::seal(const std::shared_ptr<Segment>& segment) {
  const Table table = catalog_.table_of(segment);
  const absl::StatusOr<std::uint64_t> size = segment->file->write_table(table);
  if (absl::IsResourceExhausted(size.status())) return fatal(segment->file->file().truncate(table.position));
  TALLYRUN_TRY(size);
  TALLYRUN_TRY(fatal(segment->file->file().truncate(*size)));  // it may have been a longer spare
  catalog_.on_sealed(segment, table, *size);
  return absl::OkStatus();
}

}  // namespace tallyrun::store
