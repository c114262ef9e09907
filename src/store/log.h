#pragma once

#include <functional>
#include <map>

#include "base/member_map.h"
#include "store/block_cache.h"
#include "store/failure.h"
#include "store/manifest.h"
#include "store/mirror.h"
#include "store/spares.h"
#include "store/stream_index.h"

namespace tallyrun::store {

// One directory of segments with its manifest: the origin log or the replica store.
// The calls are Archive's, and archive.h says what they do.
class Log {
 public:
  struct Options {
    std::string directory;
    // Access::kRead changes nothing, and takes these two from the manifest.
    Access access = Access::kWrite;
    Owner owner;
    Store store{};
    std::uint64_t segment_bytes = 0;
    std::size_t cache_bytes = 0;
    std::uint64_t check_at_open_bytes = 0;
  };

  Log(FileSystem& files, Options options);

  // log_open.cpp
  absl::StatusOr<Findings> open();
  const Options& options() const { return options_; }

  // log_write.cpp
  absl::Status append(std::span<const ledger::HashedBlock> blocks);
  // Blocks that the chain proves to have been at `offset` and after, while history() was `history`.
  absl::Status restore(Offset offset, std::span<const ledger::HashedBlock> blocks, std::uint64_t history);
  void trim(MemberId origin, const ledger::Tip& tip);

  // log_sync.cpp
  absl::Status sync();
  enum class Keep { kBefore, kNothing };
  absl::Status cut(MemberId origin, const ledger::Tip& tip, Keep keep);
  Latch& latch() { return latch_; }

  // log_compact.cpp
  absl::Status compact(std::size_t bytes);
  absl::Status plan_spares();

  // log_read.cpp
  enum class Cache { kUse, kFill, kBypass };
  using Visit = std::function<bool(const Entry&, Record)>;
  // Visits blocks from the one that has `from`, for as long as `visit` says so. Fails only if it visits none.
  absl::Status walk(MemberId origin, Scale scale, std::uint64_t from, Cache cache, const Visit& visit);
  void scrub(std::size_t bytes);
  Extent extent(MemberId origin) const;
  std::vector<MemberId> origins() const;
  std::vector<Damage> damage() const;
  Usage usage() const;
  // Changes with every cut.
  std::uint64_t history() const;

 private:
  class Opener;
  struct Commit;
  struct Lookup;

  std::string path_of(std::uint64_t segment) const {
    return options_.directory + '/' + segment_name(segment);
  }
  absl::StatusOr<std::shared_ptr<const SegmentFile>> open_segment(std::uint64_t number, Access access) const;

  // With append_mutex_.
  absl::Status write(std::span<const Outgoing> blocks, const ledger::Tip* end);
  bool active_is_full() const;
  absl::Status make_room();
  absl::Status seal(const std::shared_ptr<Segment>& segment);
  absl::Status seal_active();

  // With sync_mutex_.
  absl::Status commit();
  absl::Status carry_out(const Commit& commit);
  void retire_unused_active();

  // With mutex_.
  void index_table(const std::shared_ptr<Segment>& segment, const Table& table,
                   const std::function<bool(const Entry&)>& valid);
  Manifest manifest() const;
  Commit prepare_commit();
  std::vector<Damage> find_damage() const;
  std::optional<std::uint64_t> sparsest_segment() const;

  absl::Status write_anew(MemberId origin, Range range, std::uint64_t history, std::size_t& bytes_left);
  // Reads from the disk the blocks that touch `range`, and says how far it came.
  Offset check(MemberId origin, Range range);
  absl::StatusOr<Lookup> look_up(MemberId origin, Scale scale, std::uint64_t value) const;
  absl::Status open_for_reading(Lookup& lookup) const;
  absl::Status load_entries(Lookup& lookup);
  absl::StatusOr<Record> load_record(Lookup& lookup, const Entry& entry, Cache cache);
  absl::Status note_failed_read(const absl::Status& read, const Lookup& lookup, const Place& begin,
                                const Place& end);

  FileSystem& files_;
  Options options_;
  std::unique_ptr<File> directory_lock_;
  std::uint32_t salt_ = 0;
  Latch latch_;
  BlockCache cache_;
  Spares spares_;

  // The mutexes are taken in this order.
  std::mutex scrub_mutex_;
  std::pair<MemberId, Offset> scrubbed_{};

  std::mutex sync_mutex_;
  Mirror manifest_file_;

  std::mutex append_mutex_;
  std::size_t active_records_ = 0;

  mutable std::mutex mutex_;  // for the rest; never held while the disk works
  MemberMap<StreamIndex> streams_;
  std::map<std::uint64_t, std::shared_ptr<Segment>> segments_;
  Segment* active_ = nullptr;  // changed only with append_mutex_ too
  std::uint64_t next_segment_ = 1;
  std::vector<Cut> cuts_;
  std::uint64_t history_ = 0;
  std::uint64_t written_since_plan_ = 0;
  bool changed_ = false;
  bool names_changed_ = false;
  // The change must outlive the newest copy of the manifest, because the segments do not tell of it.
  bool needs_all_copies_ = false;
  mutable bool maybe_damaged_ = true;
};

}  // namespace tallyrun::store
