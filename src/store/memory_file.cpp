#include "store/memory_file.h"

#include <algorithm>

namespace tallyrun::store {

void MemoryFile::Contents::read(std::uint64_t position, MutableByteView to) const {
  while (!to.empty()) {
    const std::size_t within = position % kPageBytes;
    const std::size_t count = std::min(to.size(), kPageBytes - within);
    if (const std::shared_ptr<Page>& page = pages[position / kPageBytes]) {
      std::copy_n(page->begin() + within, count, to.begin());
    } else {
      std::fill_n(to.begin(), count, 0);
    }
    to = to.subspan(count);
    position += count;
  }
}

void MemoryFile::Contents::resize(std::uint64_t new_size) {
  pages.resize((new_size + kPageBytes - 1) / kPageBytes);
  if (new_size < size && new_size % kPageBytes != 0) {
    Page& last = own_page(pages.size() - 1);
    std::fill(last.begin() + new_size % kPageBytes, last.end(), 0);
  }
  size = new_size;
}

MemoryFile::Page& MemoryFile::Contents::own_page(std::size_t index) {
  std::shared_ptr<Page>& page = pages[index];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  return *page;
}

void MemoryFile::write(std::uint64_t position, ByteView bytes) {
  if (position + bytes.size() > size()) seen_.resize(position + bytes.size());
  while (!bytes.empty()) {
    const std::size_t within = position % kPageBytes;
    const std::size_t count = std::min(bytes.size(), kPageBytes - within);
    std::copy_n(bytes.begin(), count, seen_.own_page(position / kPageBytes).begin() + within);
    dirty_.insert(position / kPageBytes);
    bytes = bytes.subspan(count);
    position += count;
  }
}

void MemoryFile::truncate(std::uint64_t size) {
  for (std::size_t page = size / kPageBytes; page < seen_.pages.size(); ++page) dirty_.insert(page);
  seen_.resize(size);
}

void MemoryFile::sync() {
  held_.resize(seen_.size);
  for (const std::size_t page : dirty_) {
    if (page < seen_.pages.size()) held_.pages[page] = seen_.pages[page];
  }
  dirty_.clear();
}

void MemoryFile::drop_unsynced() {
  seen_ = held_;
  dirty_.clear();
}

void MemoryFile::settle() {
  held_ = seen_;
  dirty_.clear();
}

void MemoryFile::tear_unsynced(Random& random) {
  enum { kNothing, kEverything, kBeginning, kSomeSectors, kOutcomes };
  const std::uint64_t kept = random.below(kOutcomes);
  if (kept == kEverything) sync();
  if (kept == kNothing || dirty_.empty()) return drop_unsynced();

  const std::uint64_t first = std::min<std::uint64_t>(*dirty_.begin() * kPageBytes, seen_.size);
  const std::uint64_t end = kept == kBeginning ? first + random.below(seen_.size - first + 1) : seen_.size;
  held_.resize(random.chance(0.5) ? seen_.size : std::max(held_.size, end));
  for (const std::size_t page : dirty_) {
    for (std::size_t within = 0; within < kPageBytes; within += kSectorBytes) {
      const std::uint64_t position = page * kPageBytes + within;
      if (position >= end || (kept == kSomeSectors && random.chance(0.3))) continue;
      const std::size_t count = std::min<std::uint64_t>(kSectorBytes, end - position);
      seen_.read(position, MutableByteView{held_.own_page(page)}.subspan(within, count));
    }
  }
  drop_unsynced();
}

void MemoryFile::flip_bit(std::uint64_t bit) {
  const std::uint64_t byte = bit / 8;
  for (Contents* contents : {&seen_, &held_}) {
    if (byte < contents->size) contents->own_page(byte / kPageBytes)[byte % kPageBytes] ^= 1U << bit % 8;
  }
}

bool MemoryFile::has_bad_sector(std::uint64_t position, std::uint64_t size) const {
  const auto next = bad_sectors_.lower_bound(position / kSectorBytes);
  return size > 0 && next != bad_sectors_.end() && *next * kSectorBytes < position + size;
}

void MemoryFile::truncate_durably(std::uint64_t size) {
  for (Contents* contents : {&seen_, &held_}) contents->resize(std::min(size, contents->size));
}

}  // namespace tallyrun::store
