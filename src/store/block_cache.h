#pragma once

#include <deque>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "store/segment.h"

namespace tallyrun::store {

// The blocks that came last. A record never changes or moves, so its address is a key that never goes stale.
class BlockCache {
 public:
  using Key = std::pair<std::uint64_t, std::uint32_t>;  // segment and position

  explicit BlockCache(std::size_t bytes_max) : bytes_max_{bytes_max} {}

  void set_bytes_max(std::size_t bytes_max);
  // One that is larger than the whole cache is left to the page cache.
  void put(Key key, Record record);
  bool has(Key key) const;
  // `bytes`: how much of it is wanted.
  std::optional<Record> get(Key key, std::size_t bytes);
  // Whether, lately, nearly all blocks were read while they were here, and few were wanted soon after. If
  // not, some reader is behind, and will look for them in the page cache.
  bool suffices() const;

 private:
  struct Kept {
    Record record;
    bool was_read = false;
  };

  // These need the lock.
  void drop_oldest();
  void add_shortfall(std::size_t bytes);

  std::size_t bytes_max_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Key, Kept> records_;
  std::deque<Key> order_;
  std::size_t bytes_ = 0;
  std::size_t shortfall_ = 0;  // what has left too early, less a part of what has left in time
};

}  // namespace tallyrun::store
