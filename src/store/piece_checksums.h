// A record has one checksum, so no part of a block can be trusted until all of it has been read. Peers ask
// for a large block in thousands of parts, and several such blocks would not fit the cache. So the one pass
// that checks it notes what the checksum had come to after each piece, and any piece can then be checked
// alone.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "store/block_cache.h"

namespace tallyrun::store {

// Of the blocks that were checked last.
class PieceChecksums {
 public:
  std::shared_ptr<const RunningChecksums> get(BlockCache::Key key) const {
    const std::lock_guard guard{mutex_};
    const auto found = blocks_.find(key);
    return found == blocks_.end() ? nullptr : found->second;
  }

  void put(BlockCache::Key key, std::shared_ptr<const RunningChecksums> checksums) {
    const std::lock_guard guard{mutex_};
    if (!blocks_.emplace(key, std::move(checksums)).second) return;
    order_.push_back(key);
    for (; order_.size() > kBlocksMax; order_.pop_front()) blocks_.erase(order_.front());
  }

  // One thread at a time for each block, or each of the first requests would read all of it. A read that
  // hangs holds up no other block.
  class Turn {
   public:
    Turn(PieceChecksums& all, BlockCache::Key key) : all_{all}, key_{key} {
      std::unique_lock guard{all_.mutex_};
      all_.turn_ended_.wait(guard, [&] { return all_.in_turn_.insert(key_).second; });
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard guard{all_.mutex_};
      all_.in_turn_.erase(key_);
      all_.turn_ended_.notify_all();
    }

   private:
    PieceChecksums& all_;
    const BlockCache::Key key_;
  };

 private:
  static constexpr std::size_t kBlocksMax = 1024;  // of a kilobyte at most

  mutable std::mutex mutex_;
  absl::flat_hash_map<BlockCache::Key, std::shared_ptr<const RunningChecksums>> blocks_;
  std::deque<BlockCache::Key> order_;
  absl::flat_hash_set<BlockCache::Key> in_turn_;
  std::condition_variable turn_ended_;
};

}  // namespace tallyrun::store
