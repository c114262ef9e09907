#include "store/unfolding.h"

#include <algorithm>

namespace tallyrun::store {
namespace {

std::shared_ptr<Segment> finished(const SizedSegment& segment) {
  return std::make_shared<Segment>(
      Segment{.number = segment.number, .size = segment.size, .has_table = true});
}

absl::StatusOr<Excerpt> read_pages(const Directory& directory, const Excerpt& old) {
  const IndexFile& index = *old.indexes.front();
  Excerpt below{.indexes = index.indexes};
  std::map<std::uint64_t, std::shared_ptr<Segment>> segments;
  std::map<std::uint64_t, std::shared_ptr<const IndexFile>> indexes;
  for (const SizedSegment& it : index.segments)
    segments[it.number] = below.segments.emplace_back(finished(it));
  for (const auto& it : index.indexes) indexes[it->number] = it;

  for (const auto& [origin, stream] : old.streams) {
    for (const Run& run : stream.runs()) {
      const absl::StatusOr<std::vector<Link>> page = read_index_page(directory, run.link(origin));
      TALLYRUN_TRY(page);
      for (const Link& link : *page) {
        const Run part = link.is_to_page ? Run::of(link, nullptr, indexes[link.file])
                                         : Run::of(link, segments[link.file], nullptr);
        if (!part.index && !part.segment) return absl::DataLossError("the index leads to an unknown file");
        if (part.overlaps(run)) below.streams[origin].insert(part.within(run));
      }
    }
  }
  return below;
}

// Goes through the files in the order in which they were written, so that the later copy of a block counts.
class Rebuilder {
 public:
  Rebuilder(const Directory& directory, std::span<const Cut> cuts) : directory_{directory}, cuts_{cuts} {}

  absl::StatusOr<Excerpt> run(const IndexFile& index) {
    TALLYRUN_TRY(add_files_below(index));
    return std::move(below_);
  }

 private:
  absl::Status add_files_below(const IndexFile& index) {
    auto segment = index.segments.begin();
    for (const auto& below : index.indexes) {
      for (; segment != index.segments.end() && segment->number < below->last_segment; ++segment)
        TALLYRUN_TRY(add_segment(finished(*segment)));
      TALLYRUN_TRY(add_index(below));
    }
    for (; segment != index.segments.end(); ++segment) TALLYRUN_TRY(add_segment(finished(*segment)));
    return absl::OkStatus();
  }

  absl::Status add_index(const std::shared_ptr<const IndexFile>& index) {
    absl::StatusOr<IndexSummary> summary = read_index_summary(directory_, index->number);
    TALLYRUN_TRY(bear(summary.status()));
    if (!summary.ok() || !summary->index->is_like(*index) || !apply_cuts(*summary, cuts_))
      return add_files_below(*index);
    below_.add({index, std::move(summary->pages)});
    return absl::OkStatus();
  }

  absl::Status add_segment(const std::shared_ptr<Segment>& segment) {
    const auto file = directory_.open_segment(segment->number, Access::kRead);
    const absl::StatusOr<Table> table = file.ok() ? (*file)->read_table(segment->size) : file.status();
    TALLYRUN_TRY(bear(table.status()));
    below_.segments.push_back(segment);
    if (!table.ok()) {
      segment->suspect = true;
      segment->rounds_since_damage = 0;
      if (is_refusal(file.status())) segment->unread.add({0, segment->size});
      return file.ok() ? search(segment, **file) : absl::OkStatus();
    }
    const auto is_valid = [&](const Entry& entry) { return !is_void(entry, segment->number, cuts_); };
    for (auto& [origin, run] : runs_of(*table, segment, is_valid))
      below_.streams[origin].insert(std::move(run));
    return absl::OkStatus();
  }

  absl::Status search(const std::shared_ptr<Segment>& segment, const SegmentFile& file) {
    const absl::StatusOr<Scan> scan = file.scan({0, file.file().size().value_or(segment->size)});
    TALLYRUN_TRY(scan);
    for (const Range unread : scan->unread) segment->unread.add(unread);
    for (const Scanned& record : scan->records) {
      if (!is_void(record.entry, segment->number, cuts_))
        below_.streams[record.entry.origin()].insert(record.entry, segment);
    }
    return absl::OkStatus();
  }

  // A few refusals may be bad sectors. More mean that the disk is away, and must not make gaps of everything.
  absl::Status bear(const absl::Status& read) {
    constexpr int kRefusalsMax = 4;
    return is_damage(read) || (is_refusal(read) && ++refusals_ <= kRefusalsMax) ? absl::OkStatus() : read;
  }

  const Directory& directory_;
  const std::span<const Cut> cuts_;
  Excerpt below_;
  int refusals_ = 0;
};

}  // namespace

absl::StatusOr<Excerpt> read_below(const Directory& directory, const Excerpt& old,
                                   std::span<const Cut> cuts) {
  absl::StatusOr<Excerpt> below = read_pages(directory, old);
  if (!is_damage(below.status()) && !is_refusal(below.status())) return below;
  return Rebuilder{directory, cuts}.run(*old.indexes.front());
}

}  // namespace tallyrun::store
