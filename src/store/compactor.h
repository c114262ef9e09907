// Streams share segments, and a segment goes only when all its blocks are trimmed. So one stream that is kept
// for longer would keep the others' bytes on the disk too. The compactor copies such blocks into segments
// that have nothing else, so that each moves once. Appends do not wait for it. See journal/compaction.md.
#pragma once

#include "store/log.h"

namespace tallyrun::store {

// Any thread may call. Both calls are Archive's.
class Compactor {
 public:
  explicit Compactor(Log& log) : log_{log} {}

  void set_pinned(std::set<MemberId> origins);
  absl::StatusOr<bool> compact(std::size_t bytes);

 private:
  // All that decides whether a search below the index files finds something to copy.
  struct Search {
    std::uint64_t trimmed_bytes = 0, history = 0, room_bytes = 0;
    std::set<MemberId> movable;  // none stands for all

    bool covers(const Search& other) const {
      return trimmed_bytes == other.trimmed_bytes && history == other.history && movable == other.movable &&
             room_bytes >= other.room_bytes;
    }
  };

  std::set<std::uint64_t> choose_sources(std::size_t bytes);
  // That file, or on a full disk any with waste. False if there is none.
  absl::StatusOr<bool> unfold(const std::shared_ptr<const IndexFile>& sparse, bool has_room);
  std::uint64_t bytes_trimmed() const;
  absl::Status reserve_numbers_above(std::uint64_t source);
  // Returns the segment's size, which is 0 if no block could be read.
  absl::StatusOr<std::uint64_t> fill(const SegmentFile& file, Table& table, const Catalog::Ranges& ranges,
                                     std::size_t bytes);

  Log& log_;
  std::mutex pinned_mutex_;  // never held while the disk works
  std::set<MemberId> pinned_;
  std::mutex mutex_;  // taken before the indexer's
  // For its segments. They lie below the active one's, so a start takes such a segment as durable in full.
  // They lapse at a cut, which voids what has a lower number.
  Range numbers_;
  std::uint64_t history_ = 0;
  // It is not repeated, since the upkeep folds those files again.
  std::optional<Search> in_vain_;
};

}  // namespace tallyrun::store
