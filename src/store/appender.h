// Writes blocks to the end of the active segment, and begins another when that is full. Any thread may call;
// they take turns. Nothing that it writes is durable until the Committer has synced it.
#pragma once

#include "store/block_cache.h"
#include "store/catalog.h"
#include "store/directory.h"
#include "store/room.h"
#include "store/spares.h"

namespace tallyrun::store {

class Appender {
 public:
  // While one is held, nothing is appended.
  using Pause = std::unique_lock<std::mutex>;

  Appender(Directory& directory, Catalog& catalog, BlockCache& cache, Spares& spares)
      : directory_{directory}, catalog_{catalog}, cache_{cache}, spares_{spares} {}

  absl::Status append(std::span<const ledger::HashedBlock> blocks);
  // Blocks that the chain proves to have been at `offset` and after, while the catalog's history was
  // `history`.
  absl::Status restore(Offset offset, std::span<const ledger::HashedBlock> blocks, std::uint64_t history);

  // The other store lies on the same disk. Only while opening.
  void share_disk_with(const Catalog& neighbour) { neighbour_ = &neighbour; }
  Room measure_room(std::uint64_t free_bytes) const;

  Pause pause() { return Pause{mutex_}; }
  Pause try_to_pause() { return Pause{mutex_, std::try_to_lock}; }
  // Ends a segment with its table. These two need a Pause.
  absl::Status seal(const std::shared_ptr<Segment>& segment);
  absl::Status seal_active();

 private:
  absl::Status write(std::span<const Outgoing> blocks, const ledger::Tip* end);
  absl::Status check_fit(std::span<const Outgoing> blocks, bool is_copy, const Room& room) const;
  bool is_full(const Segment& active, const Room& room) const;
  absl::Status make_room(const Room& room);

  Directory& directory_;
  Catalog& catalog_;
  BlockCache& cache_;
  Spares& spares_;
  const Catalog* neighbour_ = nullptr;
  std::mutex mutex_;
  std::size_t active_records_ = 0;
  std::uint64_t spare_bytes_ = 0;  // what the active segment had when it was begun
};

}  // namespace tallyrun::store
