#include "store/stream_index.h"

#include <algorithm>

namespace tallyrun::store {

std::size_t StreamIndex::first_ending_after(Scale scale, std::uint64_t value) const {
  const auto before = [&](const Run& run) { return run.end.*scale <= value; };
  return std::partition_point(runs_.begin(), runs_.end(), before) - runs_.begin();
}

void StreamIndex::insert(const Entry& entry, const std::shared_ptr<Segment>& segment) {
  if (!runs_.empty()) {
    Run& last = runs_.back();
    const bool has_room = !last.entries.empty() && last.entries.size() < Run::kEntriesMax;
    if (last.segment == segment && has_room && last.end == entry.begin &&
        last.entries.back().end() == last.end) {
      last.entries.push_back(entry);
      last.end = entry.end();
      return;
    }
  }
  insert(Run{entry.begin, entry.end(), segment, {entry}});
}

void StreamIndex::insert(Run run) {
  if (run.end.offset <= extent.begin.offset) return;
  erase(run.begin, run.end);
  const std::size_t at = first_ending_after(&Place::offset, run.begin.offset);
  runs_.insert(runs_.begin() + at, std::move(run));
}

void StreamIndex::erase(const Place& begin, const Place& end) {
  refusals.remove({begin.offset, end.offset});
  auto first = runs_.begin() + first_ending_after(&Place::offset, begin.offset);
  if (first != runs_.end() && first->begin.offset < begin.offset) {
    Run head = *first;
    head.end = first->begin = begin;
    first = runs_.insert(first, std::move(head)) + 1;
  }
  const auto last =
      std::find_if(first, runs_.end(), [&](const Run& run) { return run.end.offset > end.offset; });
  if (last != runs_.end() && last->begin.offset < end.offset) last->begin = end;
  runs_.erase(first, last);
}

void StreamIndex::drop_trimmed() {
  refusals.remove({0, extent.begin.offset});
  runs_.erase(runs_.begin(), runs_.begin() + first_ending_after(&Place::offset, extent.begin.offset));
}

const Run* StreamIndex::find(Scale scale, std::uint64_t value) const {
  const std::size_t at = first_ending_after(scale, value);
  return at < runs_.size() && runs_[at].begin.*scale <= value ? &runs_[at] : nullptr;
}

Offset StreamIndex::first_intact(Offset from) const {
  from = std::max(from, extent.begin.offset);
  const std::size_t at = first_ending_after(&Place::offset, from);
  return std::max(from, at < runs_.size() ? runs_[at].begin.offset : extent.end.offset);
}

std::vector<Range> StreamIndex::gaps() const {
  std::vector<Range> gaps;
  Offset covered = extent.begin.offset;
  for (const Run& run : runs_) {
    if (run.begin.offset > covered) gaps.push_back({covered, run.begin.offset});
    covered = std::max(covered, run.end.offset);
  }
  if (extent.end.offset > covered) gaps.push_back({covered, extent.end.offset});
  return gaps;
}

}  // namespace tallyrun::store
