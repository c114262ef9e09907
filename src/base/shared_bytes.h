#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace tallyrun {

// A value like Bytes, for a large field of a struct that is often copied. Copies share their memory.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(const Bytes& bytes) : slice_{Slice::copy_of(bytes)} {}  // NOLINT(google-explicit-constructor)
  SharedBytes(std::initializer_list<std::uint8_t> bytes) : slice_{Slice::copy_of(bytes)} {}

  void assign(ByteView::iterator first, ByteView::iterator last) { slice_ = Slice::copy_of({first, last}); }

  const std::uint8_t* data() const { return slice_.data(); }
  std::size_t size() const { return slice_.size(); }
  bool empty() const { return slice_.empty(); }
  const std::uint8_t* begin() const { return data(); }
  const std::uint8_t* end() const { return data() + size(); }
  bool operator==(const SharedBytes& other) const { return std::ranges::equal(*this, other); }

 private:
  Slice slice_;
};

}  // namespace tallyrun
