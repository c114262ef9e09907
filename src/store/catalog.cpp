#include "store/catalog.h"

#include <algorithm>
#include <bit>

namespace tallyrun::store {
namespace {

// A disk may give wrong bytes, or lack a file, only for a while. Mostly damage lasts, and a search reads a
// whole segment, so peers get the first turn and the waits double.
bool is_time_to_search(std::uint64_t rounds) { return rounds >= 4 && std::has_single_bit(rounds); }

// A segment that is away may come back, so no cut is ever forgotten. But if nothing before `oldest_segment`
// is needed, one cut for each stream will do there.
std::vector<Cut> merged(std::vector<Cut> cuts, std::uint64_t oldest_segment) {
  const auto is_old = [&](const Cut& cut) { return cut.next_segment <= oldest_segment; };
  std::map<MemberId, std::uint64_t> next_segments;
  for (const Cut& cut : cuts) {
    if (is_old(cut)) next_segments[cut.origin] = std::max(next_segments[cut.origin], cut.next_segment);
  }
  std::erase_if(cuts, is_old);
  for (const auto& [origin, next_segment] : next_segments) cuts.push_back({origin, 0, next_segment});
  return cuts;
}

bool is_unsynced(const std::pair<const std::uint64_t, std::uint64_t>& absent) { return absent.second == 0; }

// In order, and with neighbours made one.
std::vector<Damage> joined(std::vector<Damage> holes) {
  std::ranges::sort(holes, {}, [](const Damage& it) { return std::pair{it.origin, it.range.begin}; });
  std::vector<Damage> joined;
  for (const Damage& hole : holes) {
    if (!joined.empty() && joined.back().origin == hole.origin &&
        joined.back().range.end == hole.range.begin) {
      joined.back().range.end = hole.range.end;
    } else {
      joined.push_back(hole);
    }
  }
  return joined;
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

std::size_t Catalog::stream_count() const {
  const std::lock_guard guard{mutex_};
  return streams_.size();
}

std::uint64_t Catalog::largest_stream_bytes() const {
  const std::lock_guard guard{mutex_};
  std::uint64_t largest = 0;
  for (const auto& [origin, stream] : streams_) largest = std::max(largest, stream.extent.bytes());
  return largest;
}

std::vector<Damage> Catalog::proven_damage() const {
  const std::lock_guard guard{mutex_};
  std::vector<Damage> gaps = find_gaps();
  if (!gaps.empty() && has_unread_segments()) gaps.clear();
  return gaps;
}

std::vector<Damage> Catalog::damage() const {
  const std::lock_guard guard{mutex_};
  return find_holes(/*only_lasting=*/true);
}

std::vector<Damage> Catalog::unreadable() const {
  const std::lock_guard guard{mutex_};
  return find_holes(/*only_lasting=*/false);
}

std::vector<Damage> Catalog::find_gaps() const {
  std::vector<Damage> gaps;
  if (!may_have_gaps_) return gaps;
  for (const auto& [origin, stream] : streams_) {
    for (const Range& gap : stream.gaps()) gaps.push_back({origin, gap});
  }
  may_have_gaps_ = !gaps.empty();
  return gaps;
}

std::vector<Damage> Catalog::find_holes(bool only_lasting) const {
  std::vector<Damage> holes = find_gaps();
  if (only_lasting && !holes.empty() && may_gaps_be_unread()) holes.clear();
  if (!may_have_refusals_) return holes;
  for (const auto& [origin, stream] : streams_) {
    for (const Refusals::Refusal& refusal : stream.refusals.all()) {
      if (!only_lasting || refusal.has_lasted()) holes.push_back({origin, refusal.range});
    }
  }
  return joined(std::move(holes));
}

bool Catalog::has_unread_segments() const {
  return std::ranges::any_of(segments_,
                             [](const auto& entry) { return !entry.second->unread.all().empty(); });
}

bool Catalog::may_gaps_be_unread() const {
  return std::ranges::any_of(segments_, [](const auto& entry) {
    return !std::ranges::all_of(entry.second->unread.all(), &Refusals::Refusal::has_lasted);
  });
}

Usage Catalog::usage() const {
  const std::lock_guard guard{mutex_};
  return usage_;
}

void Catalog::count_usage() {
  usage_ = {.segments = segments_.size()};
  for (const auto& [number, segment] : segments_) usage_.used_bytes += segment->size;
  for (const auto& [number, index] : indexes_) {
    usage_.used_bytes += index->size + index->bytes_below;
    usage_.segments += index->segment_count;
  }
}

absl::flat_hash_map<const void*, std::uint64_t> Catalog::count_live_bytes() const {
  absl::flat_hash_map<const void*, std::uint64_t> live_bytes;
  for (const auto& [origin, stream] : streams_) {
    for (const Run& run : stream.runs()) live_bytes[run.root()] += stream.live_bytes(run);
  }
  return live_bytes;
}

std::uint64_t Catalog::oldest_segment() const {
  std::uint64_t oldest = segments_.empty() ? next_segment_ : segments_.begin()->first;
  for (const auto& [number, index] : indexes_) oldest = std::min(oldest, index->first_segment);
  return oldest;
}

std::uint64_t Catalog::history() const {
  const std::lock_guard guard{mutex_};
  return history_;
}

Manifest Catalog::manifest() const {
  const std::lock_guard guard{mutex_};
  return make_manifest();
}

Manifest Catalog::make_amendment(const std::set<MemberId>& origins) const {
  Manifest changes{.open_segment = active_ ? active_->number : next_segment_,
                   .synced_bytes = active_ ? active_->size : 0};
  changes.streams.reserve(origins.size());
  for (const MemberId origin : origins) changes.streams.emplace_back(origin, streams_.at(origin).extent);
  return changes;
}

Manifest Catalog::make_manifest() const {
  Manifest manifest = make_amendment({});
  manifest.cuts = cuts_;
  manifest.untouched = absent_;
  manifest.streams.reserve(streams_.size());
  for (const auto& [origin, stream] : streams_) manifest.streams.emplace_back(origin, stream.extent);
  for (const auto& [number, segment] : segments_) {
    if (segment->untouched) manifest.untouched[number] = segment->size;
  }
  return manifest;
}

Catalog::Lookup Catalog::look_up(MemberId origin, Scale scale, std::uint64_t value) const {
  const std::lock_guard guard{mutex_};
  const StreamIndex* stream = streams_.find(origin);
  if (stream == nullptr) return {origin};
  const Run* run = stream->find(scale, value);
  if (run == nullptr) {
    const bool is_gap = value < Place::at(stream->extent.end).*scale;
    return {.origin = origin, .extent = stream->extent, .may_be_unread = is_gap && may_gaps_be_unread()};
  }
  return {origin,   stream->extent,
          *run,     run->segment ? run->segment->file : nullptr,
          history_, !stream->refusals.all().empty()};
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
      if (!run.segment || !segments.contains(run.segment->number)) continue;
      const Range range{std::max(run.begin.offset, stream.extent.begin.offset), run.end.offset};
      if (!range.empty()) ranges.emplace_back(origin, range);
    }
  }
  return ranges;
}

void Catalog::load(const Manifest& manifest) {
  const std::lock_guard guard{mutex_};
  cuts_ = manifest.cuts;
  next_segment_ = std::max(next_segment_, manifest.open_segment + 1);
  for (const auto& [origin, extent] : manifest.streams) streams_[origin].extent = extent;
}

// One of which nothing was synced has usually never been begun, so only the latest of those are kept.
void Catalog::add_absent(std::uint64_t segment, std::uint64_t size) {
  constexpr std::ptrdiff_t kEmptyMax = 64;
  const std::lock_guard guard{mutex_};
  absent_[segment] = size;
  if (std::ranges::count_if(absent_, is_unsynced) > kEmptyMax)
    absent_.erase(std::ranges::find_if(absent_, is_unsynced));
}

bool Catalog::forget_an_absent() {
  const std::lock_guard guard{mutex_};
  const auto oldest = std::ranges::find_if(absent_, is_unsynced);
  if (oldest == absent_.end()) return false;
  absent_.erase(oldest);
  return true;
}

void Catalog::add_segment(const std::shared_ptr<Segment>& segment) {
  const std::lock_guard guard{mutex_};
  segments_[segment->number] = segment;
  next_segment_ = std::max(next_segment_, segment->number + 1);
}

void Catalog::add_index(const IndexSummary& summary) {
  const std::lock_guard guard{mutex_};
  indexes_[summary.index->number] = summary.index;
  for (const Link& page : summary.pages)
    streams_[page.origin()].insert(Run::of(page, nullptr, summary.index));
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
  count_usage();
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
  ++usage_.segments;
  names_changed_ = needs_survey_ = true;
}

void Catalog::end_segment() {
  const std::lock_guard guard{mutex_};
  active_ = nullptr;
}

Range Catalog::skip_numbers(std::uint64_t count) {
  const std::lock_guard guard{mutex_};
  TALLYRUN_CHECK(active_ == nullptr);
  changed_ = true;
  next_segment_ += count;
  return {next_segment_ - count, next_segment_};
}

bool Catalog::end_segment_if_unused(std::uint64_t bytes_min) {
  const std::lock_guard guard{mutex_};
  if (!active_ || active_->size < bytes_min || segments_[active_->number].use_count() > 1) return false;
  active_ = nullptr;
  changed_ = true;
  return true;
}

void Catalog::on_written(std::span<const Outgoing> blocks, std::uint64_t size,
                         std::size_t carried_bytes_max) {
  const std::lock_guard guard{mutex_};
  for (const Outgoing& outgoing : blocks) {
    StreamIndex& stream = streams_[outgoing.block->header.origin];
    stream.insert(outgoing.entry(), segments_[active_->number]);
    bytes_written_ += outgoing.block->bytes.size();
    moved_.insert(outgoing.block->header.origin);
    changed_ |= !outgoing.end;
    // The stream may have jumped past these blocks meanwhile.
    if (outgoing.end && outgoing.end->offset > stream.extent.end.offset) stream.extent.end = *outgoing.end;
    if (!outgoing.end) continue;
    can_carry_ &= (appended_bytes_ += outgoing.block->bytes.size()) <= carried_bytes_max;
    can_carry_ ? appended_.push_back(outgoing.block->bytes) : appended_.clear();
  }
  usage_.used_bytes += size - std::exchange(active_->size, size);
  active_->unsynced = true;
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

bool Catalog::may_hide_blocks(const Segment& segment) const {
  const std::lock_guard guard{mutex_};
  return segment.rounds_since_damage && !find_gaps().empty();
}

void Catalog::index_table(const std::shared_ptr<Segment>& segment, const Table& table,
                          absl::FunctionRef<bool(const Entry&)> valid) {
  std::vector<std::pair<MemberId, Run>> runs = runs_of(table, segment, valid);
  const std::lock_guard guard{mutex_};
  for (auto& [origin, run] : runs) streams_[origin].insert(std::move(run));
  segment->has_table = true;
}

void Catalog::on_sealed(const std::shared_ptr<Segment>& segment, const Table& table, std::uint64_t size) {
  index_table(segment, table, [](const Entry&) { return true; });
  const std::lock_guard guard{mutex_};
  usage_.used_bytes += size - std::exchange(segment->size, size);
  segment->unsynced = changed_ = true;
}

void Catalog::cut(MemberId origin, const ledger::Tip& tip, Keep keep) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[origin];
  const Place from = keep == Keep::kBefore ? Place::at(tip) : Place{};
  stream.erase_from(from);
  if (keep == Keep::kOrphans) dissolve_indexes();
  stream.extent.end = tip;
  if (keep != Keep::kBefore || stream.extent.begin.offset > tip.offset) stream.extent.begin = tip;
  stream.extent.durable = tip;
  if (keep != Keep::kBefore || tip.offset < stream.extent.whole_from().offset) stream.extent.omitted.reset();
  cuts_.push_back({origin, keep == Keep::kOrphans ? Cut::kSetAside : from.offset, next_segment_});
  ++history_;
  changed_ = needs_all_copies_ = true;
}

void Catalog::trim(MemberId origin, const ledger::Tip& tip) {
  const std::lock_guard guard{mutex_};
  if (tip.offset == 0) return;
  StreamIndex& stream = streams_[origin];
  if (tip.offset <= stream.extent.begin.offset) return;
  stream.extent.begin = tip;
  if (std::optional<Omission>& omitted = stream.extent.omitted;
      omitted && tip.offset > omitted->begin.offset) {
    omitted->begin = tip;
    if (tip.offset >= omitted->end.offset) omitted.reset();
  }
  if (tip.offset >= stream.extent.end.offset && tip != stream.extent.end) {
    stream.extent.end = tip;
    needs_all_copies_ = true;
  }
  stream.drop_trimmed();
  moved_.insert(origin);
  changed_ = true;
}

void Catalog::untrim(MemberId origin, const ledger::Tip& tip) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[origin];
  if (tip.offset >= stream.extent.begin.offset) return;
  stream.extent.untrimmed = std::max(stream.extent.untrimmed, stream.extent.begin.offset);
  stream.extent.begin = tip;
  moved_.insert(origin);
  changed_ = may_have_gaps_ = true;
}

void Catalog::skip(MemberId origin, const ledger::Tip& tip) {
  const std::lock_guard guard{mutex_};
  Extent& extent = streams_[origin].extent;
  if (extent.begin != extent.end || !tip.may_follow(extent.end)) return;
  extent.end = tip;
  extent.untrimmed = tip.offset;
  moved_.insert(origin);
  changed_ = needs_all_copies_ = may_have_gaps_ = true;
}

void Catalog::omit(MemberId origin, const Omission& omission) {
  const std::lock_guard guard{mutex_};
  Extent& extent = streams_[origin].extent;
  if (omission.begin.offset < extent.begin.offset) return;
  extent.omitted = omission;
  if (omission.end.offset <= extent.end.offset) return;
  extent.end = omission.end;
  moved_.insert(origin);
  changed_ = needs_all_copies_ = true;
}

// Whether the block at `offset` still lies where it was looked up.
bool Catalog::is_current(const Lookup& lookup, Offset offset) const {
  const Run* run = streams_.at(lookup.origin).find(&Place::offset, offset);
  return lookup.history == history_ && run != nullptr && run->root() == lookup.run->root();
}

bool Catalog::on_damage(const Lookup& lookup, const Place& begin, const Place& end) {
  const std::lock_guard guard{mutex_};
  if (!is_current(lookup, begin.offset)) return false;
  lookup.run->segment->suspect = may_have_gaps_ = true;
  lookup.run->segment->rounds_since_damage = 0;
  streams_[lookup.origin].erase(begin, end);
  return true;
}

bool Catalog::on_table_spoiled(const Lookup& lookup) {
  const std::lock_guard guard{mutex_};
  const Run& run = *lookup.run;
  if (!is_current(lookup, run.begin.offset)) return false;
  run.segment->suspect = may_have_gaps_ = true;
  run.segment->rounds_since_damage = 0;
  run.segment->unread = {};
  run.segment->unread.add({0, run.table_position});
  streams_[lookup.origin].erase(run.begin, run.end);
  return true;
}

Refusals::Refusal Catalog::on_refused(const Lookup& lookup, Range range) {
  const std::lock_guard guard{mutex_};
  StreamIndex& stream = streams_[lookup.origin];
  range = range.within({stream.extent.begin.offset, UINT64_MAX});
  if (range.empty() || !is_current(lookup, range.begin)) return {};
  may_have_refusals_ = true;
  return stream.refusals.add(range);
}

void Catalog::on_read(const Lookup& lookup, Range range) {
  const std::lock_guard guard{mutex_};
  if (is_current(lookup, range.begin)) streams_[lookup.origin].refusals.remove(range);
}

bool Catalog::has_refusals() const {
  const std::lock_guard guard{mutex_};
  return may_have_refusals_ || has_unread_segments();
}

void Catalog::count_round() {
  const std::lock_guard guard{mutex_};
  for (auto& [origin, stream] : streams_) stream.refusals.count_round();
  for (const auto& [number, segment] : segments_) segment->unread.count_round();
}

Catalog::Retries Catalog::begin_round() {
  const std::lock_guard guard{mutex_};
  needs_survey_ = true;
  Retries retries;
  for (const auto& [origin, stream] : streams_) {
    for (const Refusals::Refusal& it : stream.refusals.all()) retries.blocks.emplace_back(origin, it.range);
  }
  may_have_refusals_ = !retries.blocks.empty();
  const bool lacks_nothing = find_gaps().empty();
  for (const auto& [number, segment] : segments_) {
    if (lacks_nothing) segment->unread = {};
    for (const Refusals::Refusal& it : segment->unread.all())
      retries.positions.emplace_back(segment, it.range);
    if (!lacks_nothing && segment->rounds_since_damage && is_time_to_search(++*segment->rounds_since_damage))
      retries.positions.emplace_back(segment, Range{0, segment->size});
  }
  return retries;
}

void Catalog::on_scanned(const std::shared_ptr<Segment>& segment, Range positions, const Scan& scan) {
  const std::lock_guard guard{mutex_};
  if (!segment->suspect) return;
  for (const Scanned& record : scan.records) {
    const Entry& entry = record.entry;
    StreamIndex* stream = streams_.find(entry.origin());
    if (stream != nullptr && entry.end().offset <= stream->extent.end.offset &&
        !stream->find(&Place::offset, entry.begin.offset) && !is_void(entry, segment->number, cuts_))
      stream->insert(entry, segment);
  }
  for (const Range unread : scan.unread) {
    segment->unread.remove({positions.begin, unread.begin});
    positions.begin = unread.end;
  }
  segment->unread.remove(positions);
}

std::optional<Catalog::Commit> Catalog::prepare_commit(std::size_t room_bytes) {
  const std::lock_guard guard{mutex_};
  if (!changed_ && moved_.empty()) return std::nullopt;
  Commit commit{.names_changed = std::exchange(names_changed_, false),
                .appended = std::exchange(appended_, {})};
  appended_bytes_ = 0;
  can_carry_ = true;
  if (changed_ || needs_survey_ || !active_) {
    survey_segments(commit);
  } else if (std::exchange(active_->unsynced, false)) {
    commit.unsynced.push_back(active_->file);
  }
  commit.needs_all_copies = std::exchange(needs_all_copies_, false);
  const std::set<MemberId> moved = std::exchange(moved_, {});
  commit.is_amendment = can_amend_ && !commit.needs_all_copies && 2 * moved.size() < streams_.size() &&
                        (1 + moved.size()) * Manifest::kGrowthMax <= room_bytes;
  commit.manifest = commit.is_amendment ? make_amendment(moved) : make_manifest();
  return commit;
}

// Finds those that must be synced, and those that nothing needs.
void Catalog::survey_segments(Commit& commit) {
  changed_ = needs_survey_ = false;
  const bool damaged = !find_gaps().empty();
  if (!damaged) cuts_ = merged(cuts_, oldest_segment());
  for (const auto& [number, segment] : segments_) {
    if (std::exchange(segment->unsynced, false)) commit.unsynced.push_back(segment->file);
    if (segment.get() == active_) continue;
    if (segment.use_count() == 1 && !(damaged && segment->suspect)) {
      segment->suspect = false;  // or a search could put it to use again
      const bool is_kept =
          std::ranges::any_of(cuts_, [&, its = number](const Cut& cut) { return cut.sets_aside(its); });
      if (is_kept || segment->untouched) {
        (is_kept ? commit.orphans : commit.untouched).push_back(number);
      } else {
        commit.unused_segments.push_back({number, segment->size});
      }
      needs_all_copies_ = true;
    }
    segment->file.reset();
  }
}

void Catalog::on_commit_ended(const Commit& commit, bool succeeded) {
  const std::lock_guard guard{mutex_};
  if (!succeeded) {
    changed_ = names_changed_ = needs_all_copies_ = true;
    return;
  }
  for (const auto& [origin, extent] : commit.manifest.streams) streams_[origin].extent.durable = extent.end;
  for (const auto& [number, size] : commit.unused_segments) segments_.erase(number);
  for (const std::uint64_t number : commit.orphans) segments_.erase(number);
  for (const std::uint64_t number : commit.untouched) segments_.erase(number);
  can_amend_ = commit.untouched.empty() && commit.orphans.empty();
  names_changed_ |= !can_amend_;
  if (commit.needs_all_copies) count_usage();
}

std::uint64_t Catalog::take_bytes_written() {
  const std::lock_guard guard{mutex_};
  return std::exchange(bytes_written_, 0);
}

}  // namespace tallyrun::store
