#pragma once

#include <memory>

#include "base/bytes.h"

namespace tallyrun::store {

// The same bytes in parts that O_DIRECT takes: whole pages, at addresses where pages begin. A page of the
// file that is also one page of memory stays where it lies, and only the others are copied.
class DirectParts {
 public:
  // Their sizes add up to whole pages.
  explicit DirectParts(std::span<const ByteView> parts);

  std::span<const ByteView> parts() const { return parts_; }

 private:
  void add_copy(ByteView bytes);

  std::unique_ptr<std::uint8_t[]> copies_;
  std::uint8_t* next_copy_ = nullptr;
  std::vector<ByteView> parts_;
};

}  // namespace tallyrun::store
