#pragma once

#include <algorithm>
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

  void set_bytes_max(std::size_t bytes_max) {
    const std::lock_guard guard{mutex_};
    bytes_max_ = bytes_max;
  }

  // Keeps this one whatever its size, since the newest block is about to be asked for.
  void put(Key key, Record record) {
    const std::lock_guard guard{mutex_};
    const std::size_t size = cost(record);
    if (bytes_max_ == 0 || !records_.emplace(key, std::move(record)).second) return;
    for (; bytes_ + size > bytes_max_ && !order_.empty(); order_.pop_front())
      bytes_ -= cost(records_.extract(order_.front()).mapped());
    bytes_ += size;
    order_.push_back(key);
  }

  std::optional<Record> get(Key key) const {
    const std::lock_guard guard{mutex_};
    const auto found = records_.find(key);
    if (found == records_.end()) return std::nullopt;
    return found->second;
  }

 private:
  // A smaller block counts as much, or a trickle would fill the cache with minutes that nobody reads again.
  static std::size_t cost(const Record& record) {
    constexpr std::size_t kBytesLeast = 16 << 10;
    return std::max(record.block.size(), kBytesLeast);
  }

  std::size_t bytes_max_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Key, Record> records_;
  std::deque<Key> order_;
  std::size_t bytes_ = 0;
};

}  // namespace tallyrun::store
