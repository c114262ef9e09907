#pragma once

#include <gtest/gtest.h>

#include "store/memory_file_system.h"

namespace tallyrun::engine {

// Where it first stands, in each file.
inline void spoil_text(store::MemoryFileSystem& disk, std::string_view text) {
  for (const auto& [path, size] : disk.files()) {
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    if (const std::size_t at = as_text(bytes).find(text); at != std::string_view::npos)
      disk.flip_bit(path, 8 * at);
  }
}

inline void lose_record(store::MemoryFileSystem& disk, std::string_view name) {
  for (const auto& [path, size] : disk.files()) {
    if (path.find(name) != path.npos) disk.lose_file(path);
  }
}

}  // namespace tallyrun::engine
