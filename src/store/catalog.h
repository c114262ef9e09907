// What a log knows in memory: its segments, where each stream's blocks lie in them, and what the next commit
// must write. Any thread may call. Each call is atomic, and none touches the disk.
//
// It knows only the roots: the segments and index files that no index file stands for. The Indexer keeps
// those and their runs few, so no call here takes longer as the log grows.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "store/excerpt.h"

namespace tallyrun::store {

// What is left of a stream that is cut.
enum class Keep { kBefore, kNothing, kOrphans };

class Catalog {
 public:
  // One run as it was at one instant, so that the disk can be read without a lock.
  struct Lookup {
    MemberId origin{};
    Extent extent;
    std::optional<Run> run;
    std::shared_ptr<const SegmentFile> file;  // null if the segment is closed
    std::uint64_t history = 0;
    bool has_refusals = false;
    bool may_be_unread = false;  // if there is no run
  };
  // What the scrub tries again.
  struct Retries {
    std::vector<std::pair<MemberId, Range>> blocks;
    std::vector<std::pair<std::shared_ptr<Segment>, Range>> positions;
  };
  // All that one sync does, decided at one instant. Appends go on while it is carried out.
  struct Commit {
    std::vector<std::shared_ptr<const SegmentFile>> unsynced;
    bool names_changed = false;
    Manifest manifest;          // without what only the Directory knows
    bool is_amendment = false;  // it has only the open segment, and the streams that have moved
    bool needs_all_copies = false;
    std::vector<Slice> appended;  // since the last commit, unless they are too large to be carried
    std::vector<SizedSegment> unused_segments;
    // Unused too. No later manifest tells where they end, so they must be gone by then.
    std::vector<std::uint64_t> untouched;
    std::vector<std::uint64_t> orphans;  // unused too, but to be kept
  };
  struct Root {
    std::uint64_t last_segment = 0;
    std::shared_ptr<const IndexFile> index;  // null if it is that segment
    std::uint64_t live_bytes = 0;

    unsigned level() const { return index ? index->level : 0; }
  };
  // What is in memory.
  struct Size {
    std::size_t segments = 0, indexes = 0, runs = 0;
  };
  using Ranges = std::vector<std::pair<MemberId, Range>>;

  // Asking.

  Extent extent(MemberId origin) const;
  std::vector<MemberId> origins() const;
  std::size_t stream_count() const;
  std::uint64_t largest_stream_bytes() const;
  std::vector<Damage> proven_damage() const;
  std::vector<Damage> damage() const;
  std::vector<Damage> unreadable() const;
  Usage usage() const;  // without what depends on the free bytes
  // Changes with every cut.
  std::uint64_t history() const;
  Manifest manifest() const;
  Lookup look_up(MemberId origin, Scale scale, std::uint64_t value) const;
  Offset first_intact(MemberId origin, Offset from) const;
  // What is not trimmed of the streams in these segments.
  Ranges ranges_in(const std::set<std::uint64_t>& segments) const;
  // Those that are waste by more than one part in `parts`, and whose other blocks
  // may all move. The oldest come first. The active segment counts only from `active_bytes_min` on.
  std::vector<Root> sparse_roots(absl::FunctionRef<bool(MemberId)> may_move, std::uint64_t parts,
                                 std::uint64_t active_bytes_min) const;

  // Opening.

  void load(const Manifest& manifest);
  // Should that segment come back, what it has beyond this size is void.
  void add_absent(std::uint64_t segment, std::uint64_t size);
  // The oldest of which nothing was synced. False if there is none.
  bool forget_an_absent();
  void add_segment(const std::shared_ptr<Segment>& segment);
  void add_index(const IndexSummary& summary);
  // A block that a scan has found. With `end`, it lies past the manifest, and its stream now ends there.
  void add_block(const Entry& entry, const std::shared_ptr<Segment>& segment, const ledger::Tip* end);
  // The blocks that lie behind the ends of `orphaned` are void. All the rest is durable.
  void finish_opening(const std::set<MemberId>& orphaned);

  // Writing. Only the Appender calls these, or somebody who has paused it.

  std::shared_ptr<Segment> active() const;
  std::uint64_t next_segment() const;
  void begin_segment(std::shared_ptr<const SegmentFile> file);
  void end_segment();
  // Between two segments: numbers that no active one will get.
  Range skip_numbers(std::uint64_t count);
  // Ends the active segment if it has this size and all its blocks are trimmed.
  bool end_segment_if_unused(std::uint64_t bytes_min);
  // They were written to the active segment, which now has this size.
  void on_written(std::span<const Outgoing> blocks, std::uint64_t size, std::size_t carried_bytes_max);
  Table table_of(const std::shared_ptr<Segment>& segment) const;
  // Whether its table might leave out a block that the store lacks, and that a later opening could find.
  bool may_hide_blocks(const Segment& segment) const;
  // From now on the `valid` entries are read from the table, and not kept in memory.
  void index_table(const std::shared_ptr<Segment>& segment, const Table& table,
                   absl::FunctionRef<bool(const Entry&)> valid);
  void on_sealed(const std::shared_ptr<Segment>& segment, const Table& table, std::uint64_t size);
  void cut(MemberId origin, const ledger::Tip& tip, Keep keep);

  // Folding and unfolding. Only the Indexer calls these.

  Size size() const;
  // All index files, and the segments that are in use and can be folded. The oldest come first.
  std::vector<Root> roots() const;
  // Of those that still are such.
  Excerpt excerpt(std::span<const Root> roots) const;
  // False, with nothing changed, if a cut or damage has come between.
  bool replace(const Excerpt& old, Excerpt next);

  // The rest.

  void trim(MemberId origin, const ledger::Tip& tip);
  void untrim(MemberId origin, const ledger::Tip& tip);
  void skip(MemberId origin, const ledger::Tip& tip);
  void omit(MemberId origin, const Omission& omission);
  // A durable segment of copies, which take their blocks' places. False if a cut has come since `history`.
  bool adopt(SizedSegment copies, const Table& table, std::uint64_t history);
  // Three outcomes of reading blocks of that run. Only damage takes them out of the index.
  // False if they have moved since, and what was read is no longer theirs.
  bool on_damage(const Lookup& lookup, const Place& begin, const Place& end);
  Refusals::Refusal on_refused(const Lookup& lookup, Range range);
  void on_read(const Lookup& lookup, Range range);
  // That run's blocks may all be intact, so their gap is no damage until the segment has been searched.
  // False if they have moved since.
  bool on_table_spoiled(const Lookup& lookup);
  bool has_refusals() const;
  // Brings each refusal a step nearer to counting as damage.
  void count_round();
  Retries begin_round();
  // These positions of a suspect segment have been scanned again. What they have fills gaps.
  void on_scanned(const std::shared_ptr<Segment>& segment, Range positions, const Scan& scan);
  // Nothing if nothing has changed. `room_bytes`: for an amendment of the last commit's manifest.
  std::optional<Commit> prepare_commit(std::size_t room_bytes = 0);
  void on_commit_ended(const Commit& commit, bool succeeded);
  std::uint64_t take_bytes_written();

 private:
  // These need the lock.
  Manifest make_manifest() const;
  Manifest make_amendment(const std::set<MemberId>& origins) const;
  void survey_segments(Commit& commit);
  // By Run::root.
  absl::flat_hash_map<const void*, std::uint64_t> count_live_bytes() const;
  void count_usage();
  std::uint64_t oldest_segment() const;
  void dissolve_indexes();
  std::vector<Damage> find_gaps() const;
  std::vector<Damage> find_holes(bool only_lasting) const;
  bool has_unread_segments() const;
  bool may_gaps_be_unread() const;
  bool is_current(const Lookup& lookup, Offset offset) const;

  mutable std::mutex mutex_;
  MemberMap<StreamIndex> streams_;
  std::map<std::uint64_t, std::shared_ptr<Segment>> segments_;
  std::map<std::uint64_t, std::shared_ptr<const IndexFile>> indexes_;
  Usage usage_;
  Segment* active_ = nullptr;
  std::uint64_t next_segment_ = 1;
  std::vector<Cut> cuts_;
  std::map<std::uint64_t, std::uint64_t> absent_;  // unfinished segments, and their sizes
  std::uint64_t history_ = 0;
  std::uint64_t bytes_written_ = 0;
  // Since the last commit. One that follows mere appends visits only their streams and the active segment.
  std::set<MemberId> moved_;
  std::vector<Slice> appended_;
  std::size_t appended_bytes_ = 0;
  bool can_carry_ = true;
  bool changed_ = false;       // in any other way
  bool needs_survey_ = false;  // a reader may have let go of a segment
  bool can_amend_ = false;
  bool names_changed_ = false;
  // The change must outlive the newest copy of the manifest, because the segments do not tell of it.
  bool needs_all_copies_ = false;
  mutable bool may_have_gaps_ = true;
  bool may_have_refusals_ = false;
};

}  // namespace tallyrun::store
