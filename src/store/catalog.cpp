#include "store/catalog.h"

#include "store/checksum.h"

namespace tallyrun::store {
namespace {

// On the disk, without what is trimmed.
std::uint64_t bytes_needed(const Run& run, const Extent& extent) {
  const Place begin = run.begin.offset < extent.begin.offset ? Place::at(extent.begin) : run.begin;
  return run.end.offset - begin.offset +
         (run.end.height - begin.height) * (kRecordHeaderBytes + sizeof(Entry));
}

// The table's `valid` entries, as runs that leave them on the disk.
std::vector<std::pair<MemberId, Run>> runs_of(const Table& table, const std::shared_ptr<Segment>& segment,
                                              const std::function<bool(const Entry&)>& valid) {
  std::vector<std::pair<MemberId, Run>> runs;
  for (std::size_t first = 0, count = 1; first < table.entries.size(); first += count, count = 1) {
    const std::span<const Entry> rest = std::span{table.entries}.subspan(first);
    if (!valid(rest[0])) continue;
    while (count < std::min(rest.size(), Run::kEntriesMax) && rest[count].origin() == rest[0].origin() &&
           rest[count].begin == rest[count - 1].end() && valid(rest[count])) {
      ++count;
    }
    runs.emplace_back(
        rest[0].origin(),
        Run{.begin = rest[0].begin,
            .end = rest[count - 1].end(),
            .segment = segment,
            .table_position = static_cast<std::uint32_t>(table.position + first * sizeof(Entry)),
            .table_count = static_cast<std::uint32_t>(count),
            .table_checksum = checksum(bytes_of(rest.first(count)))});
  }
  return runs;
}

}  // namespace

Extent Catalog::extent(MemberId origin) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  return stream ? stream->extent : Extent{};
}

std::vector<MemberId> Catalog::origins() const {
  const std::lock_guard guard{mutex_};
  std::vector<MemberId> origins;
  for (const auto& [origin, stream] : streams_) origins.push_back(origin);
  return origins;
}

std::vector<Damage> Catalog::damage() const {
  const std::lock_guard guard{mutex_};
  return find_damage();
}

std::vector<Damage> Catalog::find_damage() const {
  std::vector<Damage> damage;
  if (!maybe_damaged_) return damage;
  for (const auto& [origin, stream] : streams_) {
    for (const Range& gap : stream.gaps()) damage.push_back({origin, gap});
  }
  maybe_damaged_ = !damage.empty();
  return damage;
}

Usage Catalog::usage() const {
  const std::lock_guard guard{mutex_};
  Usage usage{.segments = segments_.size()};
  for (const auto& [number, segment] : segments_) usage.used_bytes += segment->size;
  return usage;
}

std::uint64_t Catalog::history() const {
  const std::lock_guard guard{mutex_};
  return history_;
}

Manifest Catalog::manifest() const {
  const std::lock_guard guard{mutex_};
  return make_manifest();
}

Manifest Catalog::make_manifest() const {
  Manifest manifest{.open_segment = active_ ? active_->number : next_segment_,
                    .synced_bytes = active_ ? active_->size : 0,
                    .cuts = cuts_};
  manifest.streams.reserve(streams_.size());
  for (const auto& [origin, stream] : streams_) manifest.streams.emplace_back(origin, stream.extent);
  return manifest;
}

Catalog::Lookup Catalog::look_up(MemberId origin, Scale scale, std::uint64_t value) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  if (stream == nullptr) return {origin};
  const Run* run = stream->find(scale, value);
  if (run == nullptr) return {origin, stream->extent};
  return {origin, stream->extent, *run, run->segment->file, history_};
}

Offset Catalog::first_intact(MemberId origin, Offset from) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  return stream ? stream->first_intact(from) : from;
}

Catalog::Ranges Catalog::ranges_in(const std::set<std::uint64_t>& segments) const {
  const std::lock_guard guard{mutex_};
  Ranges ranges;
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) {
      if (!segments.contains(run.segment->number)) continue;
      ranges.push_back({origin, {std::max(run.begin.offset, stream.extent.begin.offset), run.end.offset}});
    }
  }
  return ranges;
}

std::optional<std::uint64_t> Catalog::sparsest_segment(std::uint64_t active_bytes_min) const {
  const std::lock_guard guard{mutex_};
  std::map<std::uint64_t, std::uint64_t> needed;
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) needed[run.segment->number] += bytes_needed(run, stream.extent);
  }
  std::optional<std::uint64_t> sparsest;
  double share_least = 0.5;
  for (const auto& [number, bytes] : needed) {
    const Segment& segment = *segments_.at(number);
    const double share = static_cast<double>(bytes) / static_cast<double>(segment.size);
    if (share >= share_least || (&segment == active_ && segment.size < active_bytes_min)) continue;
    sparsest = number;
    share_least = share;
  }
  return sparsest;
}

void Catalog::load(const Manifest& manifest) {
  const std::lock_guard guard{mutex_};
  cuts_ = manifest.cuts;
  next_segment_ = std::max(next_segment_, manifest.open_segment + 1);
  for (const auto& [origin, extent] : manifest.streams) streams_[origin].extent = extent;
}

void Catalog::add_segment(const std::shared_ptr<Segment>& segment) {
  const std::lock_guard guard{mutex_};
  segments_[segment->number] = segment;
  next_segment_ = std::max(next_segment_, segment->number + 1);
}

void Catalog::add_block(const Entry& entry, const std::shared_ptr<Segment>& segment, const ledger::Tip* end) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[entry.origin()];
  if (end) stream.extent.end = *end;
  stream.insert(entry, segment);
}

void Catalog::finish_opening(const std::set<MemberId>& orphaned) {
  const std::lock_guard guard{mutex_};
  for (const MemberId origin : orphaned)
    cuts_.push_back({origin, streams_[origin].extent.end.offset, next_segment_});
  for (auto& [origin, stream] : streams_) stream.extent.durable = stream.extent.end;
  changed_ = names_changed_ = needs_all_copies_ = true;
}

std::shared_ptr<Segment> Catalog::active() const {
  const std::lock_guard guard{mutex_};
  return active_ ? segments_.at(active_->number) : nullptr;
}

std::uint64_t Catalog::next_segment() const {
  const std::lock_guard guard{mutex_};
  return next_segment_;
}

void Catalog::begin_segment(std::shared_ptr<const SegmentFile> file) {
  const std::lock_guard guard{mutex_};
  const auto segment = std::make_shared<Segment>(Segment{.number = next_segment_, .file = std::move(file)});
  segments_[next_segment_++] = segment;
  active_ = segment.get();
  names_changed_ = true;
}

void Catalog::end_segment() {
  const std::lock_guard guard{mutex_};
  active_ = nullptr;
}

void Catalog::end_segment_if_unused(std::uint64_t bytes_min) {
  const std::lock_guard guard{mutex_};
  if (!active_ || active_->size < bytes_min || segments_[active_->number].use_count() > 1) return;
  active_ = nullptr;
  changed_ = true;
}

void Catalog::on_written(std::span<const Outgoing> blocks, const ledger::Tip* end) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[blocks.front().block->header.origin];
  for (const Outgoing& outgoing : blocks) {
    stream.insert(outgoing.entry(active_->size), segments_[active_->number]);
    active_->size += kRecordHeaderBytes + outgoing.block->bytes.size();
    bytes_written_ += outgoing.block->bytes.size();
  }
  // The stream may have jumped past these blocks meanwhile.
  if (end && end->offset > stream.extent.end.offset) stream.extent.end = *end;
  active_->unsynced = changed_ = true;
}

Table Catalog::table_of(const std::shared_ptr<Segment>& segment) const {
  const std::lock_guard guard{mutex_};
  Table table{.position = segment->size};
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) {
      if (run.segment != segment) continue;
      std::copy_if(run.entries.begin(), run.entries.end(), std::back_inserter(table.entries),
                   [&](const Entry& entry) { return run.has(entry); });
    }
  }
  return table;
}

void Catalog::index_table(const std::shared_ptr<Segment>& segment, const Table& table,
                          const std::function<bool(const Entry&)>& valid) {
  std::vector<std::pair<MemberId, Run>> runs = runs_of(table, segment, valid);
  const std::lock_guard guard{mutex_};
  for (auto& [origin, run] : runs) streams_[origin].insert(std::move(run));
}

void Catalog::on_sealed(const std::shared_ptr<Segment>& segment, const Table& table, std::uint64_t size) {
  index_table(segment, table, [](const Entry&) { return true; });
  const std::lock_guard guard{mutex_};
  segment->size = size;
  segment->unsynced = changed_ = true;
}

void Catalog::cut(MemberId origin, const ledger::Tip& tip, Keep keep) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[origin];
  const Place from = keep == Keep::kBefore ? Place::at(tip) : Place{};
  stream.erase_from(from);
  stream.extent.end = tip;
  if (keep == Keep::kNothing || stream.extent.begin.offset > tip.offset) stream.extent.begin = tip;
  if (stream.extent.durable.offset > from.offset) stream.extent.durable = tip;
  cuts_.push_back({origin, from.offset, next_segment_});
  ++history_;
  changed_ = needs_all_copies_ = true;
}

void Catalog::trim(MemberId origin, const ledger::Tip& tip) {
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

void Catalog::on_damage(const Lookup& lookup, const Place& begin, const Place& end) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[lookup.origin];
  const Run* run = stream.find(&Place::offset, begin.offset);
  if (lookup.history != history_ || !run || run->segment != lookup.run->segment) return;
  run->segment->suspect = maybe_damaged_ = true;
  stream.erase(begin, end);
}

std::optional<Catalog::Commit> Catalog::prepare_commit() {
  const std::lock_guard guard{mutex_};
  if (!std::exchange(changed_, false)) return std::nullopt;
  std::erase_if(cuts_, [&](const Cut& cut) {
    return segments_.empty() || segments_.begin()->first >= cut.next_segment;
  });
  Commit commit{.names_changed = std::exchange(names_changed_, false), .manifest = make_manifest()};
  const bool damaged = !find_damage().empty();
  for (const auto& [number, segment] : segments_) {
    if (std::exchange(segment->unsynced, false)) commit.unsynced.push_back(segment->file);
    if (segment.get() == active_) continue;
    if (segment.use_count() == 1 && !(damaged && segment->suspect))
      commit.unused_segments.push_back({number, segment->size});
    segment->file.reset();
  }
  commit.needs_all_copies = std::exchange(needs_all_copies_, false) || !commit.unused_segments.empty();
  return commit;
}

void Catalog::on_commit_ended(const Commit& commit, bool succeeded) {
  const std::lock_guard guard{mutex_};
  if (!succeeded) {
    changed_ = needs_all_copies_ = true;
    return;
  }
  for (const auto& [origin, extent] : commit.manifest.streams) streams_[origin].extent.durable = extent.end;
  for (const auto& [number, size] : commit.unused_segments) segments_.erase(number);
  names_changed_ = names_changed_ || !commit.unused_segments.empty();
}

std::uint64_t Catalog::take_bytes_written() {
  const std::lock_guard guard{mutex_};
  return std::exchange(bytes_written_, 0);
}

}  // namespace tallyrun::store
