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

constexpr std::size_t kMatchSymbols = 53;

const std::array<std::uint32_t, kMatchSymbols>& shortest_matches() {
  static const auto lengths = [] {
    std::array<std::uint32_t, kMatchSymbols> shortest{3};
    for (std::size_t symbol = 1; symbol < shortest.size(); ++symbol)
      shortest[symbol] = shortest[symbol - 1] + (1U << match_lengths().extra_bits[symbol - 1]);
    return shortest;
  }();
  return lengths;
}

// The table for one of the three values of a sequence.
class Lane {
 public:
  explicit Lane(const Code& code) : code_{code} {}

  bool read_table(Forward& block, std::size_t kind) {
    if (kind == kRaw) table_ = code_.predefined;
    if (kind == kRun) table_ = {FseState{static_cast<std::uint8_t>(block.bits(8))}};
    if (kind == kCompressed) table_ = read_fse_table(block, code_.accuracy_max, code_.extra_bits.size());
    return !table_.empty() && table_[0].symbol < code_.extra_bits.size();
  }
  FseState first(Backward& stream) const { return table_[stream.bits(std::countr_zero(table_.size()))]; }
  FseState after(FseState state, Backward& stream) const {
    return table_[state.base + stream.bits(state.bits)];
  }
  std::size_t extra_bits(FseState state) const { return code_.extra_bits[state.symbol]; }

 private:
  const Code& code_;
  FseTable table_;
};

// The last three offsets.
struct Recent {
  std::size_t first = 1, second = 4, third = 8;

  // False for an offset of zero. Branches would be guessed wrong too often.
  bool follow(std::size_t value, bool has_literals) {
    const std::size_t index = value - (has_literals ? 1 : 0);
    const std::array choices{first, second, third, first - 1, value - 3};
    third = choices[index >= 2 ? 1 : 2];
    second = choices[index >= 1 ? 0 : 1];
    first = choices[value > 3 ? 4 : index];
    return first > 0;
  }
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
    if (!huffman_ || bytes_ < (layout == 0 ? 1 : 6)) return false;
    if (layout == 0) return has_literals(Backward{section.rest()}, bytes_);
    const std::array sizes{section.bits(16), section.bits(16), section.bits(16)};
    return has_literals({Backward{section.take(sizes[0])}, Backward{section.take(sizes[1])},
                         Backward{section.take(sizes[2])}, Backward{section.rest()}});
  }

  // Each code depends on the one before, so the four streams take turns.
  bool has_literals(std::array<Backward, 4> streams) const {
    constexpr std::size_t kAtOnce = Backward::kPeekBits / kHuffmanBitsMax;
    const std::size_t quarter = (bytes_ + 3) / 4, last = bytes_ - 3 * quarter;
    std::size_t done = 0;
    for (; done + kAtOnce <= last; done += kAtOnce) {
#pragma GCC unroll 4
      for (Backward& stream : streams) skip_literals<kAtOnce>(stream);
    }
    return has_literals(streams[0], quarter - done) && has_literals(streams[1], quarter - done) &&
           has_literals(streams[2], quarter - done) && has_literals(streams[3], last - done);
  }

  bool has_literals(Backward stream, std::size_t count) const {
    for (; count > 0; --count) skip_literals<1>(stream);
    return stream.left() == 0;
  }

  template <std::size_t kCount>
  [[gnu::always_inline]] void skip_literals(Backward& stream) const {
    std::uint64_t next = stream.peek();
#pragma GCC unroll 5
    for (std::size_t literal = 0; literal < kCount; ++literal) {
      const std::size_t length = (*huffman_)[next >> (64 - kHuffmanBitsMax)];
      next <<= length;
      stream.skip(length);
    }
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
    const auto& shortest = shortest_matches();
    FseState literal = literal_.first(stream), offset = offset_.first(stream), match = match_.first(stream);
    Recent recent = recent_;
    std::size_t bytes = 0;
    while (recent.follow((kOne << offset.symbol) + stream.bits(offset.symbol), literal.symbol > 0)) {
      bytes += shortest[match.symbol] + stream.bits(match_.extra_bits(match));
      stream.skip(literal_.extra_bits(literal));
      if (--count == 0) break;
      literal = literal_.after(literal, stream);
      match = match_.after(match, stream);
      offset = offset_.after(offset, stream);
    }
    recent_ = recent;
    bytes_ += bytes;
    return count == 0 && stream.left() == 0;
  }

  std::optional<HuffmanTable> huffman_;
  Lane literal_{literal_lengths()}, offset_{offsets()}, match_{match_lengths()};
  Recent recent_;
  std::size_t bytes_ = 0;  // that the block has given so far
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
