#pragma once

#include <deque>

#include "store/index_file.h"
#include "store/refusals.h"

namespace tallyrun::store {

// What a store remembers of a segment. Runs and readers share it, and it is removed when none is left.
struct Segment {
  std::uint64_t number = 0;
  std::uint64_t size = 0;
  // Open until it is full and synced. After that, each reader opens it anew.
  std::shared_ptr<const SegmentFile> file;
  bool unsynced = false;
  bool has_table = false;
  // It may hold what somebody could still salvage, so it stays for as long as the store has damage.
  bool suspect = false;
  // If reads have found damage in it: the rounds of the scrub since the last, while the store had gaps.
  std::optional<std::uint64_t> rounds_since_damage;
  // See Manifest::untouched.
  bool untouched = false;
  // The positions that opening could not read, or whose table has spoiled. Any block that the store lacks may
  // lie there.
  Refusals unread;

  bool can_be_folded() const { return has_table && !suspect; }
};

// Consecutive blocks of one stream in one segment, or below one index file. Once a segment has a table, their
// entries stay on the disk.
struct Run {
  static constexpr std::size_t kEntriesMax = 128;

  Place begin;  // entries outside these two are void
  Place end;
  std::shared_ptr<Segment> segment;
  std::shared_ptr<const IndexFile> index;
  std::vector<Entry> entries;
  // If `entries` is empty: a part of the segment's table, or else a page of the index file.
  std::uint32_t table_position = 0;
  std::uint32_t table_count = 0;
  std::uint32_t table_checksum = 0;

  static Run of(const Link& link, std::shared_ptr<Segment> segment, std::shared_ptr<const IndexFile> index);
  Link link(MemberId origin) const;

  // The file by which the catalog knows it.
  const void* root() const { return index ? static_cast<const void*>(index.get()) : segment.get(); }
  bool has(const Entry& entry) const {
    return entry.begin.offset >= begin.offset && entry.begin.offset < end.offset;
  }
  bool overlaps(const Run& other) const {
    return begin.offset < other.end.offset && other.begin.offset < end.offset;
  }
  // They must overlap.
  Run within(const Run& other) const;
};

// The table's `valid` entries, as runs that leave them on the disk.
std::vector<std::pair<MemberId, Run>> runs_of(const Table& table, const std::shared_ptr<Segment>& segment,
                                              absl::FunctionRef<bool(const Entry&)> valid);

// Where the blocks of one stream are. Whatever lies within the extent and in no run is a gap.
class StreamIndex {
 public:
  Extent extent;
  Refusals refusals;  // of blocks that are in runs

  // Both replace whatever was there.
  void insert(const Entry& entry, const std::shared_ptr<Segment>& segment);
  void insert(Run run);
  void erase(const Place& begin, const Place& end);
  void erase_from(const Place& begin) { erase(begin, {.offset = UINT64_MAX}); }
  void drop_trimmed();
  // Each old run gives way to what `next` has of its blocks.
  void replace(absl::FunctionRef<bool(const Run&)> is_old, const StreamIndex& next);

  // The run that has byte, height or batch `value`, if there is one.
  const Run* find(Scale scale, std::uint64_t value) const;
  // The first offset from `from` on that is neither trimmed nor damaged, or else the end.
  Offset first_intact(Offset from) const;
  std::vector<Range> gaps() const;
  // On the disk, without what is trimmed.
  std::uint64_t live_bytes(const Run& run) const;
  const std::deque<Run>& runs() const { return runs_; }

 private:
  std::size_t first_ending_after(Scale scale, std::uint64_t value) const;

  // In order, and disjoint. A lost log comes back from its end, and so is inserted near the front.
  std::deque<Run> runs_;
};

}  // namespace tallyrun::store
