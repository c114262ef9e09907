#include <fmt/format.h>

#include "base/try.h"
#include "store/checksum.h"
#include "store/log.h"

namespace tallyrun::store {
namespace {

absl::Status damaged(MemberId origin) {
  return absl::DataLossError(fmt::format(
      "that part of stream {} is damaged here, and not yet mended from a peer", index_of(origin)));
}

}  // namespace

// A run as it was at one instant, so that the disk can be read without a lock.
struct Log::Lookup {
  MemberId origin{};
  Run run;  // without a segment: there is nothing to read yet
  std::shared_ptr<const SegmentFile> file;
  Offset readable_end = 0;
  std::uint64_t history = 0;
};

absl::StatusOr<Log::Lookup> Log::look_up(MemberId origin, Scale scale, std::uint64_t value) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  const Extent extent = stream ? stream->extent : Extent{};
  if (value < Place::at(extent.begin).*scale) {
    return absl::OutOfRangeError(fmt::format("stream {} is trimmed; the first batch that is kept is {}",
                                             index_of(origin), extent.begin.next_sequence));
  }
  const ledger::Tip& end = options_.store == Store::kOrigin ? extent.durable : extent.end;
  if (value >= Place::at(end).*scale) return Lookup{};
  const Run* run = stream->find(scale, value);
  if (!run) return damaged(origin);
  return Lookup{origin, *run, run->segment->file, end.offset, history_};
}

absl::StatusOr<std::shared_ptr<const SegmentFile>> Log::open_segment(std::uint64_t number,
                                                                     Access access) const {
  absl::StatusOr<std::unique_ptr<File>> file = files_.open(path_of(number), access);
  TALLYRUN_TRY(file);
  return std::make_shared<const SegmentFile>(*std::move(file), salt_, number);
}

absl::Status Log::open_for_reading(Lookup& lookup) const {
  if (lookup.file) return absl::OkStatus();
  absl::StatusOr<std::shared_ptr<const SegmentFile>> file =
      open_segment(lookup.run.segment->number, Access::kRead);
  lookup.file = file.value_or(nullptr);
  return file.status();
}

absl::Status Log::load_entries(Lookup& lookup) {
  Run& run = lookup.run;
  if (!run.entries.empty()) return absl::OkStatus();
  const absl::Status read = [&]() -> absl::Status {
    TALLYRUN_TRY(open_for_reading(lookup));
    absl::StatusOr<std::vector<Entry>> entries =
        lookup.file->read_entries(run.table_position, run.table_count);
    TALLYRUN_TRY(entries);
    run.entries = *std::move(entries);
    return checksum(bytes_of(run.entries)) == run.table_checksum ? absl::OkStatus() : damaged(lookup.origin);
  }();
  return read.ok() ? read : note_failed_read(read, lookup, run.begin, run.end);
}

absl::StatusOr<Record> Log::load_record(Lookup& lookup, const Entry& entry, Cache cache) {
  const BlockCache::Key key{lookup.run.segment->number, entry.position};
  if (cache != Cache::kBypass) {
    if (std::optional<Record> cached = cache_.get(key)) return *std::move(cached);
  }
  const absl::Status opened = open_for_reading(lookup);
  absl::StatusOr<Record> record = opened.ok() ? lookup.file->read_record(entry) : opened;
  if (!record.ok()) return note_failed_read(record.status(), lookup, entry.begin, entry.end());
  if (cache == Cache::kFill) cache_.put(key, *record);
  return record;
}

absl::Status Log::note_failed_read(const absl::Status& read, const Lookup& lookup, const Place& begin,
                                   const Place& end) {
  if (!is_damage(read)) return absl::UnavailableError(read.message());
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[lookup.origin];
  const Run* run = stream.find(&Place::offset, begin.offset);
  if (lookup.history == history_ && run && run->segment == lookup.run.segment) {
    run->segment->suspect = maybe_damaged_ = true;
    stream.erase(begin, end);
  }
  return damaged(lookup.origin);
}

absl::Status Log::walk(MemberId origin, Scale scale, std::uint64_t from, Cache cache, const Visit& visit) {
  std::optional<std::uint64_t> history;  // of the blocks visited so far
  const auto stop = [&](const absl::Status& status) { return history ? absl::OkStatus() : status; };
  while (true) {
    absl::StatusOr<Lookup> lookup = look_up(origin, scale, from);
    if (!lookup.ok() || !lookup->run.segment) return stop(lookup.status());
    if (history && history != lookup->history) return absl::OkStatus();
    if (const absl::Status loaded = load_entries(*lookup); !loaded.ok()) return stop(loaded);
    for (const Entry& entry : lookup->run.entries) {
      if (!lookup->run.has(entry) || entry.end().*scale <= from) continue;
      if (entry.end().offset > lookup->readable_end) return absl::OkStatus();
      absl::StatusOr<Record> record = load_record(*lookup, entry, cache);
      if (!record.ok()) return stop(record.status());
      if (!visit(entry, *std::move(record))) return absl::OkStatus();
      history = lookup->history;
      from = entry.end().*scale;
    }
    if (from < lookup->run.end.*scale) return absl::OkStatus();
  }
}

Offset Log::check(MemberId origin, Range range) {
  while (!range.empty()) {
    std::unique_lock guard{mutex_};
    const Offset begin = range.begin = streams_[origin].first_intact(range.begin);
    guard.unlock();
    if (range.empty()) break;
    const absl::Status status =
        walk(origin, &Place::offset, begin, Cache::kBypass, [&](const Entry& entry, Record) {
          range.begin = entry.end().offset;
          return !range.empty();
        });
    if (range.begin == begin && !absl::IsDataLoss(status)) break;
  }
  return range.begin;
}

void Log::scrub(std::size_t bytes) {
  const std::lock_guard scrubbing{scrub_mutex_};
  for (const MemberId origin : origins()) {
    if (origin < scrubbed_.first) continue;
    const Extent extent = this->extent(origin);
    const Offset begin = std::max(origin == scrubbed_.first ? scrubbed_.second : 0, extent.begin.offset);
    if (begin >= extent.durable.offset) continue;
    const std::uint64_t size = std::min<std::uint64_t>(bytes, extent.durable.offset - begin);
    scrubbed_ = {origin, check(origin, {begin, begin + size})};
    if ((bytes -= size) == 0) return;
  }
  scrubbed_ = {};
}

Extent Log::extent(MemberId origin) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  return stream ? stream->extent : Extent{};
}

std::vector<MemberId> Log::origins() const {
  const std::lock_guard guard{mutex_};
  std::vector<MemberId> origins;
  for (const auto& [origin, stream] : streams_) origins.push_back(origin);
  return origins;
}

std::vector<Damage> Log::find_damage() const {
  std::vector<Damage> damage;
  if (!maybe_damaged_) return damage;
  for (const auto& [origin, stream] : streams_) {
    for (const Range& gap : stream.gaps()) damage.push_back({origin, gap});
  }
  maybe_damaged_ = !damage.empty();
  return damage;
}

std::vector<Damage> Log::damage() const {
  const std::lock_guard guard{mutex_};
  return find_damage();
}

Usage Log::usage() const {
  Usage usage{.free_bytes = files_.free_bytes(options_.directory).value_or(0)};
  const std::lock_guard guard{mutex_};
  for (const auto& [number, segment] : segments_) usage.used_bytes += segment->size;
  usage.segments = segments_.size();
  return usage;
}

std::uint64_t Log::history() const {
  const std::lock_guard guard{mutex_};
  return history_;
}

}  // namespace tallyrun::store
