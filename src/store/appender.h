// Writes blocks to the end of the active segment, and begins another when that is full. Any thread may call;
// they take turns. Nothing that it writes is durable until the Committer has synced it.
#pragma once

#include <atomic>

#include "store/block_cache.h"
#include "store/catalog.h"
#include "store/directory.h"
#include "store/room.h"
#include "store/spares.h"
#include "store/write_policy.h"

namespace tallyrun::store {

// Bounds the entries in memory, about 2 MB, and the time that a restart spends on small records.
inline constexpr std::size_t kSegmentRecordsMax = 32768;

class Appender {
 public:
  // While one is held, nothing is appended.
  using Pause = std::unique_lock<std::mutex>;

  Appender(Directory& directory, Catalog& catalog, BlockCache& cache, Spares& spares)
      : directory_{directory}, catalog_{catalog}, cache_{cache}, spares_{spares} {}

  absl::Status append(std::span<const ledger::HashedBlock> blocks);
  std::vector<absl::Status> append_together(std::span<const std::vector<ChecksummedBlock>> appends);
  // Blocks that the chain proves to have been at `offset` and after, while the catalog's history was
  // `history`.
  absl::Status restore(Offset offset, std::span<const ledger::HashedBlock> blocks, std::uint64_t history);

  // A block that the manifest has carried. It takes whatever room the disk has, as it may have been
  // acknowledged.
  absl::Status reinstate(const ledger::HashedBlock& block);

  // So much was written since the last call. Without any, all goes through the page cache.
  void plan(std::uint64_t bytes) { policy_.plan(bytes); }

  // The other store lies on the same disk. Only while opening.
  void share_disk_with(const Catalog& neighbour) { neighbour_ = &neighbour; }
  // The origin log needs so much more, which counts only on its disk.
  void owe(std::uint64_t bytes) { owed_bytes_ = bytes; }
  Room measure_room(std::uint64_t free_bytes) const;

  // If all its blocks are trimmed, and nobody is appending.
  void end_segment_if_unused();

  Pause pause() { return Pause{mutex_}; }
  // Ends a segment with its table. These two need a Pause.
  absl::Status seal(const std::shared_ptr<Segment>& segment);
  absl::Status seal_active();

 private:
  // Blocks of one stream, of which all are written or none.
  struct Step {
    std::vector<Outgoing> blocks;
    absl::Status& outcome;
  };

  template <typename Block>
  static void add_steps(std::span<const Block> blocks, absl::Status& outcome, std::vector<Step>& steps);
  void carry_out(std::span<Step> steps);
  // As many as go into one write. Returns the rest.
  std::span<Step> carry_out_some(std::span<Step> steps);
  Room measure_room() const;
  absl::Status check_fit(std::uint64_t bytes, std::uint64_t room_bytes) const;
  absl::Status write(std::span<Outgoing> blocks, const Room& room);
  // Null if the next write should go through the page cache.
  File* direct_file(const Segment& active, std::uint64_t write_bytes);
  bool is_full(const Segment& active, const Room& room) const;
  absl::Status make_room(const Room& room);

  Directory& directory_;
  Catalog& catalog_;
  BlockCache& cache_;
  Spares& spares_;
  const Catalog* neighbour_ = nullptr;
  std::atomic<std::uint64_t> owed_bytes_ = 0;
  std::mutex mutex_;
  std::size_t active_records_ = 0;
  std::uint64_t spare_bytes_ = 0;  // what the active segment had when it was begun
  WritePolicy policy_{directory_.options.segment_bytes};
  // The active segment once more, while it is written directly. Null if it would not open so.
  std::optional<std::unique_ptr<File>> direct_;
};

}  // namespace tallyrun::store
