#include "store/appender.h"

#include <algorithm>
#include <bit>

#include "store/archive.h"
#include "store/carrying.h"
#include "store/checksum.h"

namespace tallyrun::store {
namespace {

constexpr std::uint64_t kSegmentBytesMax = 1 << 30;
constexpr std::uint64_t kPlenty = std::uint64_t{1} << 50;

Outgoing prepare(const ledger::HashedBlock& block) { return {&block, checksum(block.bytes.view())}; }
Outgoing prepare(const ChecksummedBlock& block) { return {&block, block.checksum}; }

std::uint64_t bytes_of_records(std::span<const Outgoing> blocks) {
  std::uint64_t bytes = 0;
  for (const Outgoing& outgoing : blocks) bytes += outgoing.record_bytes();
  return bytes;
}

absl::Status chain_to(ledger::Tip end, std::span<Outgoing> blocks) {
  for (Outgoing& outgoing : blocks) {
    const ledger::BlockHeader& header = outgoing.block->header;
    if (header.origin != blocks.front().block->header.origin || !header.follows(end))
      return absl::InvalidArgumentError("the block does not follow the end of its stream");
    outgoing.offset = end.offset;
    outgoing.end = end = outgoing.block->tip_after(end);
  }
  return absl::OkStatus();
}

}  // namespace

template <typename Block>
void Appender::add_steps(std::span<const Block> blocks, absl::Status& outcome, std::vector<Step>& steps) {
  std::uint64_t bytes = kAppendBytesMax;
  for (const Block& block : blocks) {
    if ((bytes += block.bytes.size()) > kAppendBytesMax) {
      steps.push_back({{}, outcome});
      bytes = block.bytes.size();
    }
    steps.back().blocks.push_back(prepare(block));
  }
}

absl::Status Appender::append(std::span<const ledger::HashedBlock> blocks) {
  absl::Status outcome;
  std::vector<Step> steps;
  add_steps(blocks, outcome, steps);
  carry_out(steps);
  return outcome;
}

std::vector<absl::Status> Appender::append_together(std::span<const std::vector<ChecksummedBlock>> appends) {
  std::vector<absl::Status> outcomes(appends.size());
  std::vector<Step> steps;
  for (std::size_t index = 0; index < appends.size(); ++index)
    add_steps(std::span{appends[index]}, outcomes[index], steps);
  carry_out(steps);
  return outcomes;
}

void Appender::carry_out(std::span<Step> steps) {
  while (!steps.empty()) steps = carry_out_some(steps);
}

std::span<Appender::Step> Appender::carry_out_some(std::span<Step> steps) {
  const std::lock_guard appending{mutex_};
  const Room room = measure_room();
  const std::uint64_t bytes_max = room.segment_bytes_max() / 8;
  std::vector<Outgoing> blocks;
  absl::flat_hash_map<MemberId, Extent> extents;  // as they will be
  std::uint64_t bytes = 0;
  std::size_t count = 0;
  for (Step& step : steps) {
    const std::uint64_t bytes_with_it = bytes + bytes_of_records(step.blocks);
    if (bytes > 0 && bytes_with_it > bytes_max) break;
    ++count;
    const MemberId origin = step.blocks.front().block->header.origin;
    Extent& extent = extents.try_emplace(origin, catalog_.extent(origin)).first->second;
    step.outcome.Update(chain_to(extent.end, step.blocks));
    const bool has_batches =
        std::ranges::any_of(step.blocks, [](const Outgoing& it) { return !it.block->batches.empty(); });
    step.outcome.Update(check_fit(
        bytes_with_it, has_batches ? room.for_stream(extent.bytes()) : room.for_entries(extent.bytes())));
    if (!step.outcome.ok()) continue;
    extent.end = *step.blocks.back().end;
    blocks.insert(blocks.end(), step.blocks.begin(), step.blocks.end());
    bytes = bytes_with_it;
  }
  const absl::Status written = blocks.empty() ? absl::OkStatus() : directory_.latch.note(write(blocks, room));
  for (const Step& step : steps.first(count)) step.outcome.Update(written);
  return steps.subspan(count);
}

absl::Status Appender::restore(Offset offset, std::span<const ledger::HashedBlock> blocks,
                               std::uint64_t history) {
  std::vector<Outgoing> copies;
  for (const ledger::HashedBlock& block : blocks)
    copies.emplace_back(prepare(block)).offset = std::exchange(offset, offset + block.bytes.size());
  const std::lock_guard appending{mutex_};
  if (history != catalog_.history()) return absl::OkStatus();
  const Room room = measure_room();
  TALLYRUN_TRY(check_fit(bytes_of_records(copies), room.for_copies()));
  return directory_.latch.note(write(copies, room));
}

absl::Status Appender::reinstate(const ledger::HashedBlock& block) {
  std::array blocks{prepare(block)};
  const std::lock_guard appending{mutex_};
  TALLYRUN_TRY(chain_to(catalog_.extent(block.header.origin).end, blocks));
  return directory_.latch.note(write(blocks, measure_room()));
}

absl::Status Appender::write(std::span<Outgoing> blocks, const Room& room) {
  TALLYRUN_TRY(make_room(room));
  const std::shared_ptr<const Segment> active = catalog_.active();
  File* const direct = direct_file(*active, bytes_of_records(blocks));
  const absl::StatusOr<std::uint64_t> size =
      direct != nullptr ? active->file->write_records_directly(*direct, active->size, blocks)
                        : active->file->write_records(active->size, blocks, spare_bytes_);
  if (!size.ok()) {
    // Durably, or a power loss could bring back a block whose batches were refused.
    TALLYRUN_TRY(fatal(active->file->file().truncate(active->size)));
    TALLYRUN_TRY(active->file->file().sync());
    return size.status();
  }
  TALLYRUN_CHECK(*size <= UINT32_MAX);
  active_records_ += blocks.size();
  for (const Outgoing& outgoing : blocks)
    cache_.put({active->number, outgoing.position}, {outgoing.block->bytes, outgoing.block->hash});
  catalog_.on_written(blocks, *size,
                      carried_bytes_max(directory_.files.sync_time(directory_.options.directory)));
  return absl::OkStatus();
}

// A reader that is behind could not catch up from a disk that is busy with writing, so it gets the page cache
// (journal/direct-writes.md).
File* Appender::direct_file(const Segment& active, std::uint64_t write_bytes) {
  if (!policy_.allows_direct(write_bytes) || !cache_.suffices()) {
    direct_.reset();
    return nullptr;
  }
  if (!direct_)
    direct_ =
        directory_.files.open(directory_.path_of(active.number), Access::kWriteDirectly).value_or(nullptr);
  return direct_->get();
}

// If the disk cannot be measured, the write will tell.
Room Appender::measure_room() const {
  return measure_room(directory_.files.free_bytes(directory_.options.directory).value_or(kPlenty));
}

Room Appender::measure_room(std::uint64_t free_bytes) const {
  Room room{.has_replicas = directory_.options.store == Store::kReplicas || neighbour_ != nullptr,
            .segment_bytes = directory_.options.segment_bytes,
            .free_bytes = free_bytes,
            .owed_bytes =
                directory_.options.store == Store::kOrigin || neighbour_ != nullptr ? owed_bytes_.load() : 0};
  for (const Catalog* catalog : {&std::as_const(catalog_), neighbour_}) {
    if (catalog == nullptr) continue;
    room.used_bytes += catalog->usage().used_bytes;
    room.streams += catalog->stream_count();
  }
  return room;
}

absl::Status Appender::check_fit(std::uint64_t bytes, std::uint64_t room_bytes) const {
  TALLYRUN_TRY(directory_.latch.status());
  if (bytes <= room_bytes) return absl::OkStatus();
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
  (*file)->file().stop_reading_ahead();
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
  direct_.reset();
  return absl::OkStatus();
}

void Appender::end_segment_if_unused() {
  const Pause pause{mutex_, std::try_to_lock};
  if (pause && catalog_.end_segment_if_unused(directory_.options.segment_bytes / 4)) direct_.reset();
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
