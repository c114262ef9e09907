// Recycles buffers of about a train's size. The allocator has no slabs for those, and when one thread takes
// them and others free them, each costs it as much as decrypting it.
#pragma once

#include <array>
#include <mutex>

#include "base/bytes.h"

namespace tallyrun {

// Copies share their buffers. Its slices may outlive it, on any thread.
class BufferPool {
 public:
  static constexpr std::size_t kBytesMin = 16 << 10, kBytesMax = 64 << 10, kStepBytes = 4 << 10;

  // Recycles nothing.
  BufferPool() = default;
  explicit BufferPool(std::size_t idle_bytes_max);

  // Copies the parts back to back. Other sizes come from the allocator.
  Slice join(std::span<const ByteView> parts);

 private:
  using Buffer = std::unique_ptr<std::uint8_t[]>;
  struct FreeList {
    Buffer take();
    void give(Buffer buffer);

    const std::size_t bytes = 0, count_max = 0;
    std::mutex mutex;
    std::vector<Buffer> buffers;
  };

  std::array<std::shared_ptr<FreeList>, (kBytesMax - kBytesMin) / kStepBytes> lists_;
};

}  // namespace tallyrun
