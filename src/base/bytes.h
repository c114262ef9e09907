#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"

namespace tallyrun {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Immutable bytes that are shared instead of copied. A part keeps the whole alive.
class Slice {
 public:
  Slice() = default;
  Slice(std::shared_ptr<const void> owner, ByteView view) : owner_{std::move(owner)}, view_{view} {}

  // Takes over a Bytes or a std::string.
  template <typename Container>
  static Slice adopt(Container container) {
    auto owner = std::make_shared<const Container>(std::move(container));
    const ByteView view{reinterpret_cast<const std::uint8_t*>(owner->data()), owner->size()};
    return {std::move(owner), view};
  }

  // `fill` is given the uninitialised bytes, and must write all of them.
  template <typename Fill>
  static Slice build(std::size_t size, Fill fill) {
    std::shared_ptr<std::uint8_t[]> owner = std::make_shared_for_overwrite<std::uint8_t[]>(size);
    const MutableByteView view{owner.get(), size};
    fill(view);
    return {std::move(owner), view};
  }

  static Slice copy_of(ByteView bytes) {
    if (bytes.empty()) return {};
    return build(bytes.size(), [&](MutableByteView to) { std::memcpy(to.data(), bytes.data(), to.size()); });
  }

  const std::uint8_t* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  ByteView view() const { return view_; }

  Slice part(std::size_t from, std::size_t count) const {
    TALLYRUN_CHECK(from <= size() && count <= size() - from);
    return {owner_, view_.subspan(from, count)};
  }
  Slice after(std::size_t count) const { return part(count, size() - count); }

 private:
  std::shared_ptr<const void> owner_;
  ByteView view_;
};

}  // namespace tallyrun
