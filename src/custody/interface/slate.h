#pragma once

#include <functional>

#include "base/bytes.h"

namespace tallyrun::custody {

// A few bytes that outlive the process, but not the machine's boot, and that no copy of the disks contains.
// A host that has no such place leaves it as it is here.
struct Slate {
  static constexpr std::size_t kBytesMax = 3968;

  Bytes found;
  // Replaces them, before it returns. If it cannot, the next process must find nothing.
  std::function<void(ByteView)> write = [](ByteView) {};
  // Its files were restored, or last written long ago. So if it has only been formatted, it may be an image.
  bool is_disk_aged = false;
};

}  // namespace tallyrun::custody
