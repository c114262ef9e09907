// The bit streams and tables of zstd, by chapter 4 of RFC 8878. A table that breaks its rules is empty.
#pragma once

#include <bit>
#include <cstring>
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
  explicit Backward(ByteView content);

  // Up to 32 bits. Most of a frame's walk is spent here, so the usual case is one load.
  std::size_t peek(std::size_t count) const {
    std::uint64_t word = 0;
    if (std::endian::native != std::endian::little || left_ < 64) return peek_bytewise(count);
    const std::size_t end = (left_ + 7) / 8;
    std::memcpy(&word, content_.data() + end - sizeof word, sizeof word);
    return word << (8 * end - left_) >> 1 >> (63 - count);
  }
  void skip(std::size_t count) { left_ -= static_cast<std::int64_t>(count); }
  std::size_t bits(std::size_t count) {
    const std::size_t value = peek(count);
    skip(count);
    return value;
  }
  std::int64_t left() const { return left_; }

 private:
  std::size_t peek_bytewise(std::size_t count) const;

  ByteView content_;
  std::int64_t left_ = -1;
};

struct FseState {
  std::size_t symbol = 0, bits = 0, base = 0;  // so many bits, added to `base`, are the next state
};
using FseTable = std::vector<FseState>;
// The length of the code with which a stream's next bits begin.
using HuffmanTable = std::vector<std::uint8_t>;

FseTable fse_table(const std::vector<int>& counts);
FseTable read_fse_table(Forward& source, std::size_t accuracy_max, std::size_t symbols_max);
HuffmanTable read_huffman_table(Forward& source);

}  // namespace tallyrun::client::zstd
