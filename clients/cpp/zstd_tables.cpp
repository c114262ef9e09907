#include "clients/cpp/zstd_tables.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallyrun::client::zstd {
namespace {

constexpr std::size_t kOne = 1, kWeightsMax = 255;

using Weights = std::vector<std::size_t>;

std::size_t bits_at(ByteView content, std::size_t first, std::size_t count) {
  std::size_t value = 0;
  for (std::size_t index = (first + count + 7) / 8; index > first / 8; --index)
    value = value << 8 | content[index - 1];
  return value >> first % 8 & ((kOne << count) - 1);
}

Weights read_plain_weights(Forward& source, std::size_t count) {
  Weights weights;
  for (const std::size_t byte : source.take((count + 1) / 2))
    weights.insert(weights.end(), {byte / 16, byte % 16});
  weights.resize(count);
  return weights;
}

// Two states take turns, until the bits run out.
Weights read_compressed_weights(Forward source) {
  const FseTable table = read_fse_table(source, 6, kHuffmanBitsMax + 1);
  if (table.empty()) return {};
  Backward stream{source.rest()};
  std::size_t state = stream.bits(std::countr_zero(table.size()));
  std::size_t other = stream.bits(std::countr_zero(table.size()));
  if (stream.left() < 0) return {};
  Weights weights;
  while (stream.left() >= 0 && weights.size() < kWeightsMax) {
    weights.push_back(table[state].symbol);
    state = std::exchange(other, table[state].base + stream.bits(table[state].bits));
  }
  weights.push_back(table[state].symbol);
  return weights;
}

}  // namespace

std::size_t Forward::bits(std::size_t count) {
  at_ += count;
  return ok() ? bits_at(content_, at_ - count, count) : 0;
}

ByteView Forward::take(std::size_t size) {
  const std::size_t first = (at_ + 7) / 8;
  at_ = 8 * (first + size);
  return ok() ? content_.subspan(first, size) : ByteView{};
}

std::uint64_t Backward::peek_bytewise(ByteView content, std::int64_t left) {
  if (left <= 0) return 0;
  const std::size_t there = std::min<std::size_t>(kPeekBits, left);
  return bits_at(content, left - there, there) << (64 - there);
}

FseTable fse_table(const std::vector<int>& counts) {
  std::vector<std::size_t> ranks;
  ranks.reserve(counts.size());
  std::size_t size = 0;
  for (const int count : counts) size += ranks.emplace_back(std::abs(count));
  FseTable table(size);
  std::size_t rare_from = size, place = 0;
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] < 0) table[--rare_from].symbol = symbol;
  }
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    for (int left = counts[symbol]; left > 0; place = (place + size / 2 + size / 8 + 3) & (size - 1)) {
      if (place >= rare_from) continue;
      table[place].symbol = symbol;
      --left;
    }
  }
  for (FseState& state : table) {
    const std::size_t rank = ranks[state.symbol]++;
    state.bits = std::bit_width(size) - std::bit_width(rank);
    state.base = (rank << state.bits) - size;
  }
  return table;
}

FseTable read_fse_table(Forward& source, std::size_t accuracy_max, std::size_t symbols_max) {
  const std::size_t accuracy = source.bits(4) + 5;
  if (accuracy > accuracy_max) return {};
  std::vector<int> counts;
  for (std::size_t left = kOne << accuracy; left > 0;) {
    const std::size_t half = std::bit_floor(left + 1), short_values = 2 * half - left - 2;
    std::size_t value = source.bits(std::countr_zero(half));
    if (value >= short_values && source.bits(1) != 0) value += half - short_values;
    left -= std::abs(counts.emplace_back(static_cast<int>(value) - 1));
    for (std::size_t zeros = value == 1 ? 3 : 0; zeros == 3;) {
      zeros = source.bits(2);
      counts.resize(counts.size() + zeros);
    }
    if (counts.size() > symbols_max || !source.ok()) return {};
  }
  source.take(0);
  return fse_table(counts);
}

std::optional<HuffmanTable> read_huffman_table(Forward& source) {
  const std::size_t header = source.bits(8);
  Weights weights = header < 128 ? read_compressed_weights(Forward{source.take(header)})
                                 : read_plain_weights(source, header - 127);
  std::size_t total = 0;
  for (const std::size_t weight : weights) total += kOne << weight >> 1;
  const std::size_t longest = std::bit_width(total), last = (kOne << longest) - total;
  if (weights.size() > kWeightsMax || longest == 0 || longest > kHuffmanBitsMax || !std::has_single_bit(last))
    return {};
  weights.push_back(std::bit_width(last));
  std::ranges::sort(weights);
  HuffmanTable table{};
  for (auto* next = table.begin(); const std::size_t weight : weights)
    next = std::fill_n(next, kOne << weight >> 1 << (kHuffmanBitsMax - longest), longest + 1 - weight);
  return table;
}

}  // namespace tallyrun::client::zstd
