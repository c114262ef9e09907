#include "clients/cpp/zstd_frame.h"

#include <algorithm>
#include <array>
#include <bit>

#include "clients/cpp/zstd_tables.h"

namespace tallyrun::client::zstd {
namespace {

// Of blocks, literals and tables. The first kind of table is the predefined one.
constexpr std::size_t kRaw = 0, kRun = 1, kCompressed = 2;
constexpr std::size_t kOne = 1, kBlockBytesMax = 128 << 10;

struct Code {
  std::vector<std::size_t> extra_bits;  // by symbol
  std::size_t accuracy_max = 0;
  FseTable predefined;
};

const Code& literal_lengths() {
  static const Code code{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  1,  1,
                          1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
                         9,
                         fse_table({4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1,  1,  2,  2,
                                    2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1})};
  return code;
}

const Code& offsets() {
  static const Code code{{0,  1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13, 14, 15,
                          16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31},
                         8,
                         fse_table({1, 1, 1, 1, 1, 1, 2, 2, 2, 1,  1,  1,  1,  1, 1,
                                    1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1})};
  return code;
}

const Code& match_lengths() {
  static const Code code{
      {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  0,  0, 0,
       0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
      9,
      fse_table({1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  1,  1,  1,  1,  1, 1,
                 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1})};
  return code;
}

std::size_t shortest_match(std::size_t symbol) {
  constexpr std::size_t kExactSymbols = 32;
  if (symbol <= kExactSymbols) return symbol + 3;
  return shortest_match(symbol - 1) + (kOne << match_lengths().extra_bits[symbol - 1]);
}

// One of the three values of a sequence.
class Lane {
 public:
  explicit Lane(const Code& code) : code_{code} {}

  bool read_table(Forward& block, std::size_t kind) {
    if (kind == kRaw) table_ = code_.predefined;
    if (kind == kRun) table_ = {FseState{block.bits(8)}};
    if (kind == kCompressed) table_ = read_fse_table(block, code_.accuracy_max, code_.extra_bits.size());
    return !table_.empty() && table_[0].symbol < code_.extra_bits.size();
  }
  void begin(Backward& stream) { state_ = table_[stream.bits(std::countr_zero(table_.size()))]; }
  void step(Backward& stream) { state_ = table_[state_.base + stream.bits(state_.bits)]; }
  std::size_t symbol() const { return state_.symbol; }
  std::size_t extra_bits() const { return code_.extra_bits[state_.symbol]; }

 private:
  const Code& code_;
  FseTable table_;
  FseState state_;
};

// What one compressed block leaves to the next.
class Blocks {
 public:
  bool is_sound(Forward block, std::size_t bytes_max) {
    return read_literals(block) && read_sequences(block) && block.ok() && bytes_ <= bytes_max;
  }

 private:
  bool read_literals(Forward& block) {
    const std::size_t kind = block.bits(2);
    if (kind < kCompressed) {
      bytes_ = block.bits(block.bits(1) != 0 ? 12 + 8 * block.bits(1) : 5);
      block.take(kind == kRun ? 1 : bytes_);
      return true;
    }
    const std::size_t layout = block.bits(2), width = std::array{10, 10, 14, 18}[layout];
    bytes_ = block.bits(width);
    Forward section{block.take(block.bits(width))};
    if (kind == kCompressed) huffman_ = read_huffman_table(section);
    if (huffman_.empty() || bytes_ < (layout == 0 ? 1 : 6)) return false;
    if (layout == 0) return has_literals(section.rest(), bytes_);
    const std::size_t quarter = (bytes_ + 3) / 4;
    for (const std::size_t size : {section.bits(16), section.bits(16), section.bits(16)}) {
      if (!has_literals(section.take(size), quarter)) return false;
    }
    return has_literals(section.rest(), bytes_ - 3 * quarter);
  }

  bool has_literals(ByteView content, std::size_t count) const {
    Backward stream{content};
    for (const std::size_t longest = std::countr_zero(huffman_.size()); count > 0; --count)
      stream.skip(huffman_[stream.peek(longest)]);
    return stream.left() == 0;
  }

  bool read_sequences(Forward& block) {
    std::size_t count = block.bits(8);
    if (count == 0) return block.rest().empty();
    if (count >= 128) count = count == 255 ? block.bits(16) + 0x7F00 : ((count - 128) << 8) + block.bits(8);
    const std::size_t kinds = block.bits(8);
    return count > 0 && kinds % 4 == 0 && literal_.read_table(block, kinds >> 6) &&
           offset_.read_table(block, kinds >> 4 & 3) && match_.read_table(block, kinds >> 2 & 3) &&
           has_sequences(Backward{block.rest()}, count);
  }

  bool has_sequences(Backward stream, std::size_t count) {
    for (Lane* lane : {&literal_, &offset_, &match_}) lane->begin(stream);
    while (follow_offset((kOne << offset_.symbol()) + stream.bits(offset_.extra_bits()))) {
      bytes_ += shortest_match(match_.symbol()) + stream.bits(match_.extra_bits());
      stream.skip(literal_.extra_bits());
      if (--count == 0) return stream.left() == 0;
      for (Lane* lane : {&literal_, &match_, &offset_}) lane->step(stream);
    }
    return false;
  }

  bool follow_offset(std::size_t value) {
    const std::size_t index = literal_.symbol() > 0 ? value - 1 : value;
    if (index >= 3) recent_[2] = value > 3 ? value - 3 : recent_[0] - 1;
    if (index >= 2) std::swap(recent_[1], recent_[2]);
    if (index >= 1) std::swap(recent_[0], recent_[1]);
    return recent_[0] > 0;
  }

  HuffmanTable huffman_;
  Lane literal_{literal_lengths()}, offset_{offsets()}, match_{match_lengths()};
  std::array<std::size_t, 3> recent_{1, 4, 8};  // offsets
  std::size_t bytes_ = 0;                       // that the block has given so far
};

}  // namespace

bool is_sound(ByteView frame, std::size_t content_size) {
  Forward source{frame};
  source.take(4);
  const std::size_t dictionary = source.bits(2), checksums = source.bits(3) & 1;
  const std::size_t one_segment = source.bits(1), size_field = source.bits(2);
  std::size_t window = content_size;
  if (one_segment == 0) {
    const std::size_t eighths = 8 + source.bits(3);
    window = eighths << (7 + source.bits(5));
  }
  source.take((kOne << dictionary >> 1) + (size_field > 0 ? kOne << size_field : one_segment));
  const std::size_t bytes_max = std::min(window, kBlockBytesMax);
  Blocks blocks;
  for (bool is_last = false; !is_last;) {
    is_last = source.bits(1) != 0;
    const std::size_t kind = source.bits(2), size = source.bits(21);
    const ByteView content = source.take(kind == kRun ? 1 : size);
    if (!source.ok() || size > bytes_max) return false;
    if (kind == kCompressed && !blocks.is_sound(Forward{content}, bytes_max)) return false;
  }
  return source.rest().size() == 4 * checksums;
}

}  // namespace tallyrun::client::zstd
