// The bit streams and tables of zstd, by chapter 4 of RFC 8878. A table that breaks its rules is empty or
// missing.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace tallyrun::client::zstd {

// Reads from the lowest bit of the first byte on. Past the end it gives zeros, or nothing.
class Forward {
 public:
  explicit Forward(ByteView content) : content_{content} {}

  std::size_t bits(std::size_t count);
  // From the next whole byte on.
  ByteView take(std::size_t size);
  ByteView rest() { return take(ok() ? content_.size() - (at_ + 7) / 8 : 0); }
  bool ok() const { return at_ <= 8 * content_.size(); }

 private:
  ByteView content_;
  std::size_t at_ = 0;
};

// Reads down from the highest bit of the last byte that is set. Past the end it gives zeros.
class Backward {
 public:
  explicit Backward(ByteView content) : content_{content} {
    if (!content.empty() && content.back() != 0)
      left_ = 8 * std::ssize(content) - std::countl_zero(content.back()) - 1;
  }

  static constexpr std::size_t kPeekBits = 56;

  // At least so many of the next bits, from the top down. A frame's walk is spent here, so the usual case
  // is one load.
  std::uint64_t peek() const {
    std::uint64_t word = 0;
    if (std::endian::native != std::endian::little || left_ < 64) [[unlikely]]
      return peek_bytewise(content_, left_);
    const std::size_t end = (left_ + 7) / 8;
    std::memcpy(&word, content_.data() + end - sizeof word, sizeof word);
    return word << (8 * end - left_);
  }
  void skip(std::size_t count) { left_ -= static_cast<std::int64_t>(count); }
  std::size_t bits(std::size_t count) {
    const std::size_t value = peek() >> 1 >> (63 - count);
    skip(count);
    return value;
  }
  std::int64_t left() const { return left_; }

 private:
  static std::uint64_t peek_bytewise(ByteView content, std::int64_t left);

  ByteView content_;
  std::int64_t left_ = -1;
};

inline constexpr std::size_t kHuffmanBitsMax = 11;

struct FseState {
  std::uint8_t symbol = 0, bits = 0;  // so many bits, added to `base`, are the next state
  std::uint16_t base = 0;
};
using FseTable = std::vector<FseState>;
// The length of the code with which a stream's next bits begin.
using HuffmanTable = std::array<std::uint8_t, 1 << kHuffmanBitsMax>;

FseTable fse_table(const std::vector<int>& counts);
FseTable read_fse_table(Forward& source, std::size_t accuracy_max, std::size_t symbols_max);
std::optional<HuffmanTable> read_huffman_table(Forward& source);

}  // namespace tallyrun::client::zstd
