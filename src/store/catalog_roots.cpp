// The part of the Catalog that the Indexer and the Compactor use.
#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "store/catalog.h"

namespace tallyrun::store {
namespace {

absl::flat_hash_set<const void*> roots_of(const Excerpt& excerpt) {
  absl::flat_hash_set<const void*> roots;
  for (const auto& segment : excerpt.segments) roots.insert(segment.get());
  for (const auto& index : excerpt.indexes) roots.insert(index.get());
  return roots;
}

}  // namespace

Catalog::Size Catalog::size() const {
  const std::lock_guard guard{mutex_};
  Size size{segments_.size(), indexes_.size()};
  for (const auto& [origin, stream] : streams_) size.runs += stream.runs().size();
  return size;
}

std::vector<Catalog::Root> Catalog::roots() const {
  const std::lock_guard guard{mutex_};
  auto live_bytes = count_live_bytes();
  std::vector<Root> roots;
  for (const auto& [number, segment] : segments_) {
    if (segment->can_be_folded() && segment.get() != active_ && live_bytes.contains(segment.get()))
      roots.push_back({number, nullptr, live_bytes[segment.get()]});
  }
  for (const auto& [number, index] : indexes_)
    roots.push_back({index->last_segment, index, live_bytes[index.get()]});
  std::ranges::sort(roots, {}, &Root::last_segment);
  return roots;
}

std::vector<Catalog::Root> Catalog::sparse_roots(absl::FunctionRef<bool(MemberId)> may_move,
                                                 std::uint64_t parts, std::uint64_t active_bytes_min) const {
  const std::lock_guard guard{mutex_};
  auto live_bytes = count_live_bytes();
  for (const auto& [origin, stream] : streams_) {
    if (may_move(origin)) continue;
    for (const Run& run : stream.runs()) live_bytes.erase(run.root());
  }
  if (active_ && active_->size < active_bytes_min) live_bytes.erase(active_);
  std::vector<Root> roots;
  const auto add_if_sparse = [&](Root root, std::uint64_t size) {
    if (root.live_bytes > 0 && parts * root.live_bytes < (parts - 1) * size) roots.push_back(std::move(root));
  };
  for (const auto& [number, segment] : segments_)
    add_if_sparse({number, nullptr, live_bytes[segment.get()]}, segment->size);
  for (const auto& [number, index] : indexes_)
    add_if_sparse({index->last_segment, index, live_bytes[index.get()]}, index->bytes_below);
  std::ranges::sort(roots, {}, &Root::last_segment);
  return roots;
}

bool Catalog::adopt(SizedSegment copies, const Table& table, std::uint64_t history) {
  auto segment =
      std::make_shared<Segment>(Segment{.number = copies.number, .size = copies.size, .has_table = true});
  std::vector<std::pair<MemberId, Run>> runs = runs_of(table, segment, [](const Entry&) { return true; });
  const std::lock_guard guard{mutex_};
  if (history != history_) return false;
  for (auto& [origin, run] : runs) {
    streams_[origin].insert(std::move(run));
    streams_[origin].drop_trimmed();  // or the trimmed head of the old run would hold its segment
  }
  segments_[copies.number] = std::move(segment);
  count_usage();
  changed_ = names_changed_ = true;
  return true;
}

Excerpt Catalog::excerpt(std::span<const Root> roots) const {
  const std::lock_guard guard{mutex_};
  Excerpt excerpt{.history = history_};
  for (const Root& root : roots) {
    if (root.index) {
      if (indexes_.contains(root.index->number)) excerpt.indexes.push_back(root.index);
      continue;
    }
    // A commit may be about to give up one that nobody holds.
    const auto found = segments_.find(root.last_segment);
    if (found != segments_.end() && found->second.use_count() > 1 && found->second->can_be_folded())
      excerpt.segments.push_back(found->second);
  }
  const auto chosen = roots_of(excerpt);
  for (const auto& [origin, stream] : streams_) {
    StreamIndex& copy = excerpt.streams[origin];
    copy.extent = stream.extent;
    for (const Run& run : stream.runs()) {
      if (chosen.contains(run.root())) copy.insert(run);
    }
  }
  return excerpt;
}

bool Catalog::replace(const Excerpt& old, Excerpt next) {
  const auto replaced = roots_of(old);
  const std::lock_guard guard{mutex_};
  if (old.history != history_ || !std::ranges::all_of(old.segments, &Segment::can_be_folded)) return false;
  for (auto& [origin, stream] : streams_)
    stream.replace([&](const Run& run) { return replaced.contains(run.root()); }, next.streams.of(origin));
  for (const auto& segment : old.segments) segments_.erase(segment->number);
  for (const auto& index : old.indexes) indexes_.erase(index->number);
  for (const auto& segment : next.segments) segments_[segment->number] = segment;
  for (const auto& index : next.indexes) indexes_[index->number] = index;
  count_usage();
  may_have_gaps_ = true;
  // The next commit gives up the segments that nobody holds.
  changed_ |= !next.segments.empty();
  next = {};
  return true;
}

// No run is left in them, so nothing need be read. The next start removes the index files.
void Catalog::dissolve_indexes() {
  for (const auto& [number, root] : std::exchange(indexes_, {})) {
    root->for_each_index([&](const IndexFile& index) {
      for (const SizedSegment& it : index.segments)
        segments_[it.number] = std::make_shared<Segment>(Segment{it.number, it.size});
    });
  }
}

}  // namespace tallyrun::store
