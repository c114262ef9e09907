#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace tallyrun::lab::wan {

// Memory for the frames in flight, with no allocation and no copy for each. Frames are read back to back
// into large slabs, and a slab is used again when its last frame is gone. One thread reads; any may drop a
// frame. The pool must outlive its frames.
class FramePool {
 public:
  FramePool() = default;
  ~FramePool();

  // Touching fresh memory is slow, above all in a virtual machine: better before packets are waiting.
  void reserve(std::size_t bytes);

  // Enough for any frame.
  MutableByteView room();
  // The first `size` bytes of the last room().
  Slice keep(std::size_t size);

 private:
  void open_slab();

  std::mutex mutex_;
  std::vector<std::uint8_t*> spare_;
  std::shared_ptr<std::uint8_t> slab_;
  MutableByteView rest_;
};

}  // namespace tallyrun::lab::wan
