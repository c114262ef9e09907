// Recycles buffers of about a train's size. The allocator has no slabs for those, and when one thread takes
// them and others free them, each costs it as much as decrypting it.
#pragma once

#include <array>
#include <mutex>

#include "base/bytes.h"

namespace tallyrun {

// Its slices may outlive it, on any thread.
class BufferPool {
 public:
  static constexpr std::size_t kBytesMin = 16 << 10, kBytesMax = 64 << 10, kStepBytes = 4 << 10;

  explicit BufferPool(std::size_t idle_bytes_max);

  // Other sizes come from the allocator.
  Slice copy_of(ByteView bytes);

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
