// Little-endian integers and LEB128 varints, for the wire and the disk.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <iterator>

#include "base/bytes.h"

namespace tallyrun {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t varint_size(std::uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

// Returns the end of what it wrote.
auto write_varint(std::uint64_t value, std::output_iterator<std::uint8_t> auto to) {
  for (; value >= 0x80; value >>= 7) *to++ = static_cast<std::uint8_t>(value | 0x80);
  *to++ = static_cast<std::uint8_t>(value);
  return to;
}

// Appends to a Bytes.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_{out} {}

  template <std::unsigned_integral Integer>
  void fixed(Integer value) {
    bytes({reinterpret_cast<const std::uint8_t*>(&value), sizeof value});
  }
  void varint(std::uint64_t value) { write_varint(value, std::back_inserter(out_)); }
  void varints(std::initializer_list<std::uint64_t> values) {
    for (const std::uint64_t value : values) varint(value);
  }
  void bytes(ByteView view) { out_.insert(out_.end(), view.begin(), view.end()); }
  void sized_bytes(ByteView view) {
    varint(view.size());
    bytes(view);
  }

 private:
  Bytes& out_;
};

// Reads bytes that nobody vouches for. After the first failure every read gives zeros and ok() stays
// false, so a decoder needs to check only once, at its end.
class Reader {
 public:
  explicit Reader(ByteView in) : in_{in} {}

  bool ok() const { return ok_; }
  bool done() const { return ok_ && in_.empty(); }
  std::size_t left() const { return in_.size(); }
  void fail() {
    ok_ = false;
    in_ = {};
  }

  ByteView bytes(std::uint64_t count) {
    if (count > in_.size()) {
      fail();
      return {};
    }
    const ByteView taken = in_.first(count);
    in_ = in_.subspan(count);
    return taken;
  }
  ByteView sized_bytes() { return bytes(varint()); }

  template <std::size_t Size>
  std::array<std::uint8_t, Size> array() {
    std::array<std::uint8_t, Size> value{};
    if (const ByteView view = bytes(Size); ok_) std::memcpy(value.data(), view.data(), Size);
    return value;
  }
  template <std::unsigned_integral Integer>
  Integer fixed() {
    return std::bit_cast<Integer>(array<sizeof(Integer)>());
  }
  std::uint64_t varint(std::uint64_t most = UINT64_MAX) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const std::uint8_t byte = in_.front();
      in_ = in_.subspan(1);
      if (shift == 63 && byte > 1) break;
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      if (value > most) break;
      return value;
    }
    fail();
    return 0;
  }

 private:
  ByteView in_;
  bool ok_ = true;
};

}  // namespace tallyrun
