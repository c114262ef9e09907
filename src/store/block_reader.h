// Reads a log's blocks, and reports to the catalog those that are damaged or unreadable. Any thread may call.
#pragma once

#include "store/block_cache.h"
#include "store/indexer.h"
#include "store/piece_checksums.h"
#include "store/scrub_place.h"

namespace tallyrun::store {

class BlockReader {
 public:
  // With kCheckOnly, the records that are visited are empty.
  enum class Cache { kUse, kBypass, kCheckOnly };
  using Visit = std::function<bool(const Entry&, Record)>;

  BlockReader(const Directory& directory, Catalog& catalog, Indexer& indexer, BlockCache& cache)
      : directory_{directory}, catalog_{catalog}, indexer_{indexer}, cache_{cache} {}

  // Visits blocks from the one that has `from`, for as long as `visit` says so. Fails only if it visits none.
  // `bytes_ahead`: how much the disk should be asked for at once.
  absl::Status walk(MemberId origin, Scale scale, std::uint64_t from, Cache cache, const Visit& visit,
                    std::size_t bytes_ahead = 0);
  // What each block has of `range`, from its beginning on. Fails as a walk does.
  absl::StatusOr<std::vector<Slice>> read_parts(MemberId origin, Range range);
  // Reads from the disk the blocks that touch `range`, and says how far it came. A refusal ends it.
  Offset check(MemberId origin, Range range);
  // Tries again what the disk has refused or spoiled, and checks the next `bytes`, going round all streams.
  void scrub(std::size_t bytes);

 private:
  using Lookup = Catalog::Lookup;

  // Says whether to go on.
  using Step = std::function<absl::StatusOr<bool>(Lookup&, const Entry&)>;

  absl::Status walk_entries(MemberId origin, Scale scale, std::uint64_t from, std::size_t bytes_ahead,
                            const Step& step);
  // Returns the end of the last block that the disk was asked for.
  Offset prefetch(Lookup& lookup, Range range) const;
  void retry();
  ScrubPlace scrub_from(ScrubPlace place, std::size_t bytes);
  // Returns how many of `bytes` it has spent.
  std::size_t scrub(MemberId origin, Range& left, std::size_t bytes);
  const ledger::Tip& readable_end(const Extent& extent) const;
  absl::Status open_file(Lookup& lookup) const;
  // These say ABORTED if the blocks must be looked up again.
  absl::Status unfold(const Run& run);
  absl::Status find_segment(Lookup& lookup, Scale scale, std::uint64_t value);
  absl::Status load_entries(Lookup& lookup);
  void search(const std::shared_ptr<Segment>& segment, const SegmentFile& file, Range positions);
  absl::StatusOr<Record> load_record(Lookup& lookup, const Entry& entry, Cache cache);
  absl::StatusOr<Slice> load_part(Lookup& lookup, const Entry& entry, Range part);
  absl::StatusOr<std::shared_ptr<const RunningChecksums>> load_checksums(Lookup& lookup, const Entry& entry);
  absl::Status note_failed_read(const absl::Status& read, const Lookup& lookup, const Place& begin,
                                const Place& end);

  const Directory& directory_;
  Catalog& catalog_;
  Indexer& indexer_;
  BlockCache& cache_;
  PieceChecksums checksums_;
  std::mutex scrub_mutex_;
  std::optional<ScrubPlace> scrub_place_;  // once it is loaded
};

}  // namespace tallyrun::store
