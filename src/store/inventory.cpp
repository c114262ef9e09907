#include "store/inventory.h"

#include <algorithm>

#include "base/member_map.h"
#include "store/orphans.h"
#include "store/spares.h"

namespace tallyrun::store {
namespace {

bool is_promised(const IndexSummary& summary, const Manifest& manifest) {
  MemberMap<Offset> ends;
  for (const auto& [origin, extent] : manifest.streams) ends[origin] = extent.end.offset;
  return summary.index->last_segment < manifest.open_segment &&
         std::ranges::all_of(summary.pages,
                             [&](const Link& page) { return page.end.offset <= ends.of(page.origin()); });
}

// Gives each file to one index file at most.
class Claims {
 public:
  Claims(std::span<const std::uint64_t> segments, std::set<std::uint64_t>& indexes)
      : segments_{segments}, is_claimed_(segments.size()), indexes_{indexes} {}

  // All of its files, or none.
  bool claim(const IndexFile& root) {
    bool are_free = true;
    root.for_each_index([&](const IndexFile& index) {
      are_free =
          are_free && indexes_.contains(index.number) &&
          std::ranges::all_of(index.segments, [&](const SizedSegment& it) { return is_free(it.number); });
    });
    if (!are_free) return false;
    root.for_each_index([&](const IndexFile& index) {
      indexes_.erase(index.number);
      for (const SizedSegment& segment : index.segments) is_claimed_[place_of(segment.number)] = true;
    });
    return true;
  }

  std::vector<std::uint64_t> free_segments() const {
    std::vector<std::uint64_t> free;
    for (std::size_t place = 0; place < segments_.size(); ++place) {
      if (!is_claimed_[place]) free.push_back(segments_[place]);
    }
    return free;
  }

 private:
  std::size_t place_of(std::uint64_t segment) const {
    return std::ranges::lower_bound(segments_, segment) - segments_.begin();
  }
  bool is_free(std::uint64_t segment) const {
    const std::size_t place = place_of(segment);
    return place < segments_.size() && segments_[place] == segment && !is_claimed_[place];
  }

  const std::span<const std::uint64_t> segments_;
  std::vector<bool> is_claimed_;
  std::set<std::uint64_t>& indexes_;
};

}  // namespace

absl::StatusOr<Inventory> Inventory::take(const Directory& directory) {
  Inventory found;
  TALLYRUN_TRY(directory.files.for_each_name(directory.options.directory, [&](std::string_view name) {
    if (const std::optional<std::uint64_t> segment = segment_number(name))
      return found.segments.push_back(*segment);
    if (const std::optional<std::uint64_t> index = index_number(name)) found.unused_indexes.insert(*index);
    if (Spares::is_spare(name)) found.spares.emplace_back(name);
    found.has_log_set_aside |= name.ends_with(kAsideSuffix);
  }));
  std::ranges::sort(found.segments);
  if (!found.unused_indexes.empty()) found.next_index = *found.unused_indexes.rbegin() + 1;
  return found;
}

// An index file is younger than all below it, so the youngest go first.
absl::Status Inventory::adopt_indexes(const Directory& directory, const Manifest& manifest) {
  Claims claims{segments, unused_indexes};
  for (const std::uint64_t number : std::vector(unused_indexes.rbegin(), unused_indexes.rend())) {
    if (!unused_indexes.contains(number)) continue;
    absl::StatusOr<IndexSummary> summary = read_index_summary(directory, number);
    if (is_damage(summary.status()) || is_refusal(summary.status())) continue;
    TALLYRUN_TRY(summary);
    const IndexFile& index = *summary->index;
    if (apply_cuts(*summary, manifest.cuts) && is_promised(*summary, manifest) && claims.claim(index))
      indexes.emplace(index.last_segment, *std::move(summary));
  }
  segments = claims.free_segments();
  return absl::OkStatus();
}

}  // namespace tallyrun::store
