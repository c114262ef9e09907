#include "store/stream_index.h"

#include <algorithm>

#include "store/checksum.h"

namespace tallyrun::store {

Run Run::of(const Link& link, std::shared_ptr<Segment> segment, std::shared_ptr<const IndexFile> index) {
  return {link.begin, link.end,      std::move(segment), std::move(index),
          {},         link.position, link.count,         link.checksum};
}

Link Run::link(MemberId origin) const {
  TALLYRUN_CHECK(entries.empty());
  return {.begin = begin,
          .end = end,
          .file = segment ? segment->number : index->number,
          .position = table_position,
          .checksum = table_checksum,
          .origin_index = static_cast<std::uint32_t>(index_of(origin)),
          .count = static_cast<std::uint16_t>(table_count),
          .is_to_page = !segment};
}

Run Run::within(const Run& other) const {
  Run part = *this;
  if (other.begin.offset > begin.offset) part.begin = other.begin;
  if (other.end.offset < end.offset) part.end = other.end;
  return part;
}

std::vector<std::pair<MemberId, Run>> runs_of(const Table& table, const std::shared_ptr<Segment>& segment,
                                              absl::FunctionRef<bool(const Entry&)> valid) {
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

std::size_t StreamIndex::first_ending_after(Scale scale, std::uint64_t value) const {
  const auto before = [&](const Run& run) { return run.end.*scale <= value; };
  return std::partition_point(runs_.begin(), runs_.end(), before) - runs_.begin();
}

// Blocks that fill a gap share runs as those at the end do, or each would move all the runs behind it.
void StreamIndex::insert(const Entry& entry, const std::shared_ptr<Segment>& segment) {
  const std::size_t next = first_ending_after(&Place::offset, entry.begin.offset);
  if (next > 0 && (next == runs_.size() || runs_[next].begin.offset >= entry.end().offset)) {
    Run& last = runs_[next - 1];
    const bool has_room = !last.entries.empty() && last.entries.size() < Run::kEntriesMax;
    if (last.segment == segment && has_room && last.end == entry.begin &&
        last.entries.back().end() == last.end) {
      last.entries.push_back(entry);
      last.end = entry.end();
      return;
    }
  }
  insert(Run{entry.begin, entry.end(), segment, nullptr, {entry}});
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

void StreamIndex::replace(absl::FunctionRef<bool(const Run&)> is_old, const StreamIndex& next) {
  const auto add = [&](Run part) {
    const bool continues = !runs_.empty() && part.entries.empty() && runs_.back().root() == part.root() &&
                           runs_.back().table_position == part.table_position &&
                           runs_.back().end == part.begin;
    if (continues) {
      runs_.back().end = part.end;
    } else if (part.end.offset > extent.begin.offset) {
      runs_.push_back(std::move(part));
    }
  };
  for (Run& run : std::exchange(runs_, {})) {
    if (!is_old(run)) {
      runs_.push_back(std::move(run));
      continue;
    }
    std::size_t at = next.first_ending_after(&Place::offset, run.begin.offset);
    for (; at < next.runs_.size() && next.runs_[at].overlaps(run); ++at) add(next.runs_[at].within(run));
  }
}

std::uint64_t StreamIndex::live_bytes(const Run& run) const {
  const Place begin = run.begin.offset < extent.begin.offset ? Place::at(extent.begin) : run.begin;
  return run.end.offset - begin.offset +
         (run.end.height - begin.height) * (kRecordHeaderBytes + sizeof(Entry));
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
  const Range omitted = extent.omitted ? extent.omitted->range() : Range{};
  const auto add = [&](Offset begin, Offset end) {
    if (begin < std::min(end, omitted.begin)) gaps.push_back({begin, std::min(end, omitted.begin)});
    if (std::max(begin, omitted.end) < end) gaps.push_back({std::max(begin, omitted.end), end});
  };
  Offset covered = extent.begin.offset;
  for (const Run& run : runs_) {
    add(covered, run.begin.offset);
    covered = std::max(covered, run.end.offset);
  }
  add(covered, extent.end.offset);
  return gaps;
}

}  // namespace tallyrun::store
