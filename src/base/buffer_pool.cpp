#include "base/buffer_pool.h"

namespace tallyrun {

BufferPool::BufferPool(std::size_t idle_bytes_max) {
  std::size_t bytes = kBytesMin;
  for (std::shared_ptr<FreeList>& list : lists_) {
    bytes += kStepBytes;
    list.reset(new FreeList{bytes, idle_bytes_max / lists_.size() / bytes});
  }
}

Slice BufferPool::join(std::span<const ByteView> parts) {
  std::size_t size = 0;
  for (const ByteView part : parts) size += part.size();
  const auto fill = [&](MutableByteView to) {
    std::uint8_t* end = to.data();
    for (const ByteView part : parts) end = std::copy(part.begin(), part.end(), end);
  };
  if (size <= kBytesMin || size > kBytesMax || !lists_.front()) return Slice::build(size, fill);
  const std::shared_ptr<FreeList>& list = lists_[(size - kBytesMin - 1) / kStepBytes];
  std::shared_ptr<std::uint8_t> owner{list->take().release(),
                                      [list](std::uint8_t* buffer) { list->give(Buffer{buffer}); }};
  const MutableByteView copy{owner.get(), size};
  fill(copy);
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
