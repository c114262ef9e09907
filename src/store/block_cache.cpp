#include "store/block_cache.h"

#include <algorithm>

namespace tallyrun::store {
namespace {

// So many bytes that leave in time make up for one that does not. The disk so reads at most that part of what
// it writes.
constexpr std::size_t kAmends = 8;

// A smaller block counts as much, or a trickle would fill the cache with minutes that nobody reads again.
std::size_t cost(std::size_t block_bytes) {
  constexpr std::size_t kBytesLeast = 16 << 10;
  return std::max(block_bytes, kBytesLeast);
}

}  // namespace

void BlockCache::set_bytes_max(std::size_t bytes_max) {
  const std::lock_guard guard{mutex_};
  bytes_max_ = bytes_max;
}

void BlockCache::put(Key key, Record record) {
  const std::lock_guard guard{mutex_};
  const std::size_t size = cost(record.block.size());
  if (record.block.size() > bytes_max_) return add_shortfall(size);
  if (!records_.emplace(key, Kept{std::move(record)}).second) return;
  while (bytes_ + size > bytes_max_ && !order_.empty()) drop_oldest();
  bytes_ += size;
  order_.push_back(key);
}

bool BlockCache::has(Key key) const {
  const std::lock_guard guard{mutex_};
  return records_.contains(key);
}

std::optional<Record> BlockCache::get(Key key, std::size_t bytes) {
  const std::lock_guard guard{mutex_};
  if (const auto found = records_.find(key); found != records_.end()) {
    found->second.was_read = true;
    return found->second.record;
  }
  const bool has_just_left = !order_.empty() && key.first + 1 >= order_.front().first;
  if (has_just_left) add_shortfall(cost(bytes));
  return std::nullopt;
}

bool BlockCache::suffices() const {
  const std::lock_guard guard{mutex_};
  return shortfall_ < bytes_max_ / 4;
}

void BlockCache::drop_oldest() {
  const Kept oldest = std::move(records_.extract(order_.front()).mapped());
  order_.pop_front();
  const std::size_t size = cost(oldest.record.block.size());
  bytes_ -= size;
  if (!oldest.was_read) return add_shortfall(size);
  shortfall_ -= std::min(shortfall_, size / kAmends);
}

void BlockCache::add_shortfall(std::size_t bytes) { shortfall_ = std::min(shortfall_ + bytes, bytes_max_); }

}  // namespace tallyrun::store
