#include "base/buffer_pool.h"

#include <algorithm>

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace tallyrun {
namespace {

void copy(std::span<const ByteView> parts, std::uint8_t* to) {
  for (const ByteView part : parts) to = std::copy(part.begin(), part.end(), to);
}

#ifdef __x86_64__

// A recycled buffer was last read by another core, and will next be read by another. An ordinary copy would
// wait for each of its lines, only to write over it. `to` is aligned, and has room for a whole last word.
void copy_past_the_cache(std::span<const ByteView> parts, std::uint8_t* to) {
  auto* word = reinterpret_cast<__m128i*>(to);
  const auto put = [&](const std::uint8_t* from) {
    _mm_stream_si128(word++, _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(from)));
  };
  std::array<std::uint8_t, sizeof *word> seam{};  // a word that spans several parts
  std::size_t filled = 0;
  for (ByteView part : parts) {
    while (!part.empty()) {
      for (; filled == 0 && part.size() >= seam.size(); part = part.subspan(seam.size())) put(part.data());
      const std::size_t count = std::min(part.size(), seam.size() - filled);
      std::copy_n(part.data(), count, seam.data() + filled);
      part = part.subspan(count);
      if ((filled += count) < seam.size()) continue;
      put(seam.data());
      filled = 0;
    }
  }
  if (filled > 0) put(seam.data());
  _mm_sfence();
}

#else

constexpr auto copy_past_the_cache = copy;

#endif

}  // namespace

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
  if (size <= kBytesMin || size > kBytesMax || !lists_.front())
    return Slice::build(size, [&](MutableByteView to) { copy(parts, to.data()); });
  const std::shared_ptr<FreeList>& list = lists_[(size - kBytesMin - 1) / kStepBytes];
  std::shared_ptr<std::uint8_t> owner{list->take().release(),
                                      [list](std::uint8_t* buffer) { list->give(Buffer{buffer}); }};
  copy_past_the_cache(parts, owner.get());
  const ByteView joined{owner.get(), size};
  return {std::move(owner), joined};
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
