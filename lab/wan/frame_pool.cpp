#include "lab/wan/frame_pool.h"

#include <sys/mman.h>

#include <cstdlib>

#include "lab/wan/packet.h"

namespace tallyrun::lab::wan {
namespace {

constexpr std::size_t kSlabSize = 2 << 20;  // One huge page.
constexpr std::size_t kCacheLine = 64;

std::uint8_t* new_slab() {
  void* slab = std::aligned_alloc(kSlabSize, kSlabSize);
  TALLYRUN_CHECK(slab != nullptr);
  ::madvise(slab, kSlabSize, MADV_HUGEPAGE);
  return static_cast<std::uint8_t*>(slab);
}

}  // namespace

FramePool::~FramePool() {
  slab_.reset();
  for (std::uint8_t* slab : spare_) std::free(slab);
}

void FramePool::reserve(std::size_t bytes) {
  const std::lock_guard lock{mutex_};
  while (spare_.size() * kSlabSize < bytes + kSlabSize) {
    spare_.push_back(new_slab());
    std::memset(spare_.back(), 0, kSlabSize);
  }
}

MutableByteView FramePool::room() {
  if (rest_.size() < kLargestFrame) open_slab();
  return rest_.first(kLargestFrame);
}

Slice FramePool::keep(std::size_t size) {
  Slice frame{slab_, rest_.first(size)};
  rest_ = rest_.subspan((size + kCacheLine - 1) / kCacheLine * kCacheLine);
  return frame;
}

void FramePool::open_slab() {
  std::uint8_t* slab = nullptr;
  if (const std::lock_guard lock{mutex_}; !spare_.empty()) {
    slab = spare_.back();
    spare_.pop_back();
  }
  slab_.reset(slab != nullptr ? slab : new_slab(), [this](std::uint8_t* unused) {
    const std::lock_guard lock{mutex_};
    spare_.push_back(unused);
  });
  rest_ = {slab_.get(), kSlabSize};
}

}  // namespace tallyrun::lab::wan
