#include "base/buffer_pool.h"

namespace tallyrun {

BufferPool::BufferPool(std::size_t idle_bytes_max) {
  std::size_t bytes = kBytesMin;
  for (std::shared_ptr<FreeList>& list : lists_) {
    bytes += kStepBytes;
    list.reset(new FreeList{bytes, idle_bytes_max / lists_.size() / bytes});
  }
}

Slice BufferPool::copy_of(ByteView bytes) {
  if (bytes.size() <= kBytesMin || bytes.size() > kBytesMax) return Slice::copy_of(bytes);
  const std::shared_ptr<FreeList>& list = lists_[(bytes.size() - kBytesMin - 1) / kStepBytes];
  std::shared_ptr<std::uint8_t> owner{list->take().release(),
                                      [list](std::uint8_t* buffer) { list->give(Buffer{buffer}); }};
  std::memcpy(owner.get(), bytes.data(), bytes.size());
  const ByteView copy{owner.get(), bytes.size()};
  return {std::move(owner), copy};
}

BufferPool::Buffer BufferPool::FreeList::take() {
  if (const std::lock_guard lock{mutex}; !buffers.empty()) {
    Buffer buffer = std::move(buffers.back());
    buffers.pop_back();
    return buffer;
  }
  return std::make_unique_for_overwrite<std::uint8_t[]>(bytes);
}

void BufferPool::FreeList::give(Buffer buffer) {
  const std::lock_guard lock{mutex};
  if (buffers.size() < count_max) buffers.push_back(std::move(buffer));
}

}  // namespace tallyrun
