#include "store/block_reader.h"

#include <fmt/format.h>

#include "store/checksum.h"

namespace tallyrun::store {
namespace {

// A sync may have to wait until the disk has read this.
constexpr std::size_t kBytesAheadMax = 2 << 20;

absl::Status damaged(MemberId origin) {
  return absl::DataLossError(fmt::format(
      "that part of stream {} is damaged here, and not yet mended from a peer", index_of(origin)));
}

absl::Status unread(MemberId origin) {
  return absl::UnavailableError(
      fmt::format("that part of stream {} cannot be read just now", index_of(origin)));
}

absl::Status trimmed(MemberId origin, const Extent& extent) {
  return absl::OutOfRangeError(fmt::format("stream {} is trimmed; the first batch that is kept is {}",
                                           index_of(origin), extent.begin.next_sequence));
}

absl::Status check_not_omitted(MemberId origin, const Extent& extent, Scale scale, std::uint64_t value) {
  const std::optional<Omission>& omitted = extent.omitted;
  if (!omitted || value < Place::at(omitted->begin).*scale || value >= Place::at(omitted->end).*scale)
    return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("the batches {} to {} of stream {} were trimmed before this node got them",
                  omitted->begin.next_sequence, omitted->end.next_sequence - 1, index_of(origin)));
}

absl::Status outdated() { return absl::AbortedError("the run is out of date"); }

}  // namespace

// The origin log shows nothing that a power loss could take back.
const ledger::Tip& BlockReader::readable_end(const Extent& extent) const {
  return directory_.options.store == Store::kOrigin ? extent.durable : extent.end;
}

absl::Status BlockReader::open_file(Lookup& lookup) const {
  if (lookup.file) return absl::OkStatus();
  absl::StatusOr<std::shared_ptr<const SegmentFile>> file =
      directory_.open_segment(lookup.run->segment->number, Access::kRead);
  lookup.file = file.value_or(nullptr);
  if (file.ok()) lookup.file->file().stop_reading_ahead();
  return file.status();
}

absl::Status BlockReader::unfold(const Run& run) {
  const absl::Status unfolded = indexer_.unfold(run.index);
  return unfolded.ok() ? outdated() : absl::UnavailableError(unfolded.message());
}

absl::Status BlockReader::find_segment(Lookup& lookup, Scale scale, std::uint64_t value) {
  if (lookup.run->segment) return absl::OkStatus();
  absl::StatusOr<Run> run = indexer_.descend(lookup.origin, *lookup.run, scale, value);
  if (is_damage(run.status()) || is_refusal(run.status())) return unfold(*lookup.run);
  if (!run.ok()) return absl::UnavailableError(run.status().message());
  lookup.run = *std::move(run);
  return absl::OkStatus();
}

absl::Status BlockReader::load_entries(Lookup& lookup) {
  Run& run = *lookup.run;
  if (!run.entries.empty()) return absl::OkStatus();
  const absl::Status read = [&]() -> absl::Status {
    TALLYRUN_TRY(open_file(lookup));
    absl::StatusOr<std::vector<Entry>> entries =
        lookup.file->read_entries(run.table_position, run.table_count);
    TALLYRUN_TRY(entries);
    run.entries = *std::move(entries);
    return checksum(bytes_of(run.entries)) == run.table_checksum ? absl::OkStatus() : damaged(lookup.origin);
  }();
  if (read.ok()) return read;
  if (!is_damage(read) || !lookup.file || run.index)
    return note_failed_read(read, lookup, run.begin, run.end);
  if (catalog_.on_table_spoiled(lookup)) search(run.segment, *lookup.file, {0, run.table_position});
  return outdated();
}

void BlockReader::search(const std::shared_ptr<Segment>& segment, const SegmentFile& file, Range positions) {
  const absl::StatusOr<std::uint64_t> size = file.file().size();
  const absl::StatusOr<Scan> scan = size.ok() ? file.scan(positions.within({0, *size})) : size.status();
  if (scan.ok()) catalog_.on_scanned(segment, positions, *scan);
}

absl::StatusOr<Record> BlockReader::load_record(Lookup& lookup, const Entry& entry, Cache cache) {
  const BlockCache::Key key{lookup.run->segment->number, entry.position};
  if (std::optional<Record> cached = cache == Cache::kUse ? cache_.get(key, entry.length) : std::nullopt)
    return *std::move(cached);
  absl::StatusOr<Record> record = [&]() -> absl::StatusOr<Record> {
    TALLYRUN_TRY(open_file(lookup));
    if (cache != Cache::kCheckOnly) return lookup.file->read_record(entry);
    TALLYRUN_TRY(lookup.file->check_record(entry));
    return Record{};
  }();
  if (!record.ok()) return note_failed_read(record.status(), lookup, entry.begin, entry.end());
  if (lookup.has_refusals) catalog_.on_read(lookup, {entry.begin.offset, entry.end().offset});
  return record;
}

// A block is read whole only for its first part. It does not enter the cache, where it would push out what
// the live readers are about to ask for.
absl::StatusOr<Slice> BlockReader::load_part(Lookup& lookup, const Entry& entry, Range part) {
  const BlockCache::Key key{lookup.run->segment->number, entry.position};
  if (const std::optional<Record> cached = cache_.get(key, part.size()))
    return cached->block.part(part.begin, part.size());
  if (entry.length <= kLargeBlockBytes && !checksums_.get(key)) {
    const absl::StatusOr<Record> record = load_record(lookup, entry, Cache::kBypass);
    TALLYRUN_TRY(record);
    if (entry.length > kPieceBytes && part.size() < entry.length) {
      RunningChecksums checksums{0};
      add_checksums(record->block.view(), checksums);
      checksums_.put(key, std::make_shared<const RunningChecksums>(std::move(checksums)));
    }
    return record->block.part(part.begin, part.size());
  }
  absl::StatusOr<Slice> bytes = [&]() -> absl::StatusOr<Slice> {
    TALLYRUN_TRY(open_file(lookup));
    const auto checksums = load_checksums(lookup, entry);
    TALLYRUN_TRY(checksums);
    return lookup.file->read_part(entry, **checksums, part);
  }();
  if (!bytes.ok()) return note_failed_read(bytes.status(), lookup, entry.begin, entry.end());
  return bytes;
}

absl::StatusOr<std::shared_ptr<const RunningChecksums>> BlockReader::load_checksums(Lookup& lookup,
                                                                                    const Entry& entry) {
  const BlockCache::Key key{lookup.run->segment->number, entry.position};
  if (auto known = checksums_.get(key)) return known;
  const PieceChecksums::Turn turn{checksums_, key};
  if (auto known = checksums_.get(key)) return known;
  absl::StatusOr<RunningChecksums> found = lookup.file->check_record(entry);
  TALLYRUN_TRY(found);
  if (lookup.has_refusals) catalog_.on_read(lookup, {entry.begin.offset, entry.end().offset});
  auto checksums = std::make_shared<const RunningChecksums>(*std::move(found));
  checksums_.put(key, checksums);
  return checksums;
}

absl::Status BlockReader::note_failed_read(const absl::Status& read, const Lookup& lookup, const Place& begin,
                                           const Place& end) {
  if (is_damage(read)) {
    // Damage is kept track of only in segments that the catalog knows.
    if (lookup.run->index) return unfold(*lookup.run);
    return catalog_.on_damage(lookup, begin, end) ? damaged(lookup.origin) : outdated();
  }
  // A want of descriptors is no reason to fetch a block again.
  const bool has_lasted =
      is_refusal(read) && catalog_.on_refused(lookup, {begin.offset, end.offset}).has_lasted();
  return has_lasted ? damaged(lookup.origin) : absl::UnavailableError(read.message());
}

absl::Status BlockReader::walk(MemberId origin, Scale scale, std::uint64_t from, Cache cache,
                               const Visit& visit, std::size_t bytes_ahead) {
  const auto take_block = [&](Lookup& lookup, const Entry& entry) -> absl::StatusOr<bool> {
    absl::StatusOr<Record> record = load_record(lookup, entry, cache);
    TALLYRUN_TRY(record);
    return visit(entry, *std::move(record));
  };
  return walk_entries(origin, scale, from, bytes_ahead, take_block);
}

absl::StatusOr<std::vector<Slice>> BlockReader::read_parts(MemberId origin, Range range) {
  std::vector<Slice> parts;
  const auto take_part = [&](Lookup& lookup, const Entry& entry) -> absl::StatusOr<bool> {
    const Offset begin = entry.begin.offset;
    const Range part = range.within({begin, entry.end().offset});
    absl::StatusOr<Slice> bytes = load_part(lookup, entry, {part.begin - begin, part.end - begin});
    TALLYRUN_TRY(bytes);
    parts.push_back(*std::move(bytes));
    return part.end < range.end;
  };
  TALLYRUN_TRY(walk_entries(origin, &Place::offset, range.begin, range.size(), take_part));
  return parts;
}

// A stream's blocks lie scattered among the others', so the kernel cannot guess the next. Asked for one by
// one, each would cost the disk's whole latency.
Offset BlockReader::prefetch(Lookup& lookup, Range range) const {
  std::vector<Range> stretches;
  Offset end = range.begin;
  std::size_t blocks = 0;
  for (const Entry& entry : lookup.run->entries) {
    if (entry.begin.offset < range.begin || entry.begin.offset >= range.end) continue;
    if (stretches.empty() || entry.position - stretches.back().end > kPageBytes)
      stretches.push_back({entry.position, entry.position});
    stretches.back().end = entry.position + kRecordHeaderBytes + entry.length;
    end = entry.end().offset;
    ++blocks;
  }
  if (blocks > 1 && open_file(lookup).ok()) {
    for (const Range stretch : stretches) lookup.file->file().prefetch(stretch.begin, stretch.size());
  }
  return end;
}

absl::Status BlockReader::walk_entries(MemberId origin, Scale scale, std::uint64_t from,
                                       std::size_t bytes_ahead, const Step& step) {
  bytes_ahead = std::min(bytes_ahead, kBytesAheadMax);
  Offset prefetched = 0;
  std::optional<std::uint64_t> history;  // of the blocks visited so far
  const auto stop = [&](const absl::Status& status) { return history ? absl::OkStatus() : status; };
  while (true) {
    Lookup lookup = catalog_.look_up(origin, scale, from);
    if (from < Place::at(lookup.extent.begin).*scale) return stop(trimmed(origin, lookup.extent));
    if (const absl::Status kept = check_not_omitted(origin, lookup.extent, scale, from); !kept.ok())
      return stop(kept);
    const Place end = Place::at(readable_end(lookup.extent));
    if (from >= end.*scale) return absl::OkStatus();
    if (!lookup.run) return stop(lookup.may_be_unread ? unread(origin) : damaged(origin));
    if (history && history != lookup.history) return absl::OkStatus();
    absl::Status loaded = find_segment(lookup, scale, from);
    if (loaded.ok()) loaded = load_entries(lookup);
    if (absl::IsAborted(loaded)) continue;
    if (!loaded.ok()) return stop(loaded);
    for (const Entry& entry : lookup.run->entries) {
      if (!lookup.run->has(entry) || entry.end().*scale <= from) continue;
      if (entry.end().offset > end.offset) return absl::OkStatus();
      if (entry.begin.offset >= prefetched && !cache_.has({lookup.run->segment->number, entry.position}))
        prefetched = prefetch(lookup, {entry.begin.offset, entry.begin.offset + bytes_ahead});
      const absl::StatusOr<bool> goes_on = step(lookup, entry);
      if (absl::IsAborted(goes_on.status()) && !history)
        return walk_entries(origin, scale, from, bytes_ahead, step);
      if (!goes_on.ok()) return stop(goes_on.status());
      if (!*goes_on) return absl::OkStatus();
      history = lookup.history;
      from = entry.end().*scale;
    }
    if (from < lookup.run->end.*scale) return absl::OkStatus();
  }
}

Offset BlockReader::check(MemberId origin, Range range) {
  while (!range.empty()) {
    const Offset begin = range.begin = catalog_.first_intact(origin, range.begin);
    if (range.empty()) break;
    const auto pass = [&](const Entry& entry, Record) {
      range.begin = entry.end().offset;
      return !range.empty();
    };
    walk(origin, &Place::offset, begin, Cache::kCheckOnly, pass, range.size())
        .IgnoreError();  // the catalog has been told
    if (range.begin == begin && catalog_.first_intact(origin, begin) == begin) break;
  }
  return range.begin;
}

void BlockReader::retry() {
  const Catalog::Retries retries = catalog_.begin_round();
  for (const auto& [origin, range] : retries.blocks) check(origin, range);
  for (const auto& [segment, positions] : retries.positions) {
    const auto file = directory_.open_segment(segment->number, Access::kRead);
    if (file.ok()) search(segment, **file, positions);
  }
}

std::size_t BlockReader::scrub(MemberId origin, Range& left, std::size_t bytes) {
  const Extent extent = catalog_.extent(origin);
  const Offset begin = std::max(left.begin, extent.begin.offset);
  const Offset end = std::min(left.end, extent.durable.offset);
  if (begin >= end) return 0;
  const std::uint64_t size = std::min<std::uint64_t>(bytes, end - begin);
  left.begin = check(origin, {begin, begin + size});
  for (const auto& [its_origin, range] : catalog_.unreadable()) {
    if (its_origin == origin && range.begin <= left.begin) left.begin = std::max(left.begin, range.end);
  }
  return size;
}

ScrubPlace BlockReader::scrub_from(ScrubPlace place, std::size_t bytes) {
  for (const MemberId origin : catalog_.origins()) {
    if (origin < place.origin) continue;
    if (origin != place.origin || !place.left)
      place = {origin, Range{0, catalog_.extent(origin).durable.offset}};
    bytes -= scrub(origin, *place.left, bytes);
    if (bytes == 0) return place;
  }
  return {};
}

void BlockReader::scrub(std::size_t bytes) {
  const std::lock_guard scrubbing{scrub_mutex_};
  retry();
  if (!scrub_place_) scrub_place_ = ScrubPlace::load(directory_);
  const ScrubPlace next = scrub_from(*scrub_place_, bytes);
  if (std::exchange(*scrub_place_, next) != next && directory_.latch.status().ok()) next.store(directory_);
}

}  // namespace tallyrun::store
