#include "sim/flow/stream.h"

#include <algorithm>

namespace tallyrun::sim::flow {
namespace {

// A prime, so that misplaced bytes hardly ever fit; small, so that it stays in the cache.
constexpr std::size_t kPatternBytes = 16381;
constexpr std::size_t kLengthBytes = sizeof(std::uint32_t);

// Calls `visit(done, piece)` for the pieces of the endless pattern from `offset` on.
template <typename Visit>
void walk_pattern(Offset offset, std::size_t size, Visit visit) {
  static const Bytes kPattern = [] {
    Bytes pattern(kPatternBytes);
    Random random{1};
    for (std::uint8_t& byte : pattern) byte = static_cast<std::uint8_t>(random.next());
    return pattern;
  }();
  for (std::size_t done = 0; done < size;) {
    const std::size_t at = (offset + done) % kPatternBytes;
    const ByteView piece = ByteView{kPattern}.subspan(at, std::min(size - done, kPatternBytes - at));
    visit(done, piece);
    done += piece.size();
  }
}

std::uint8_t length_byte(const Block& block, std::size_t index) {
  return static_cast<std::uint8_t>(block.range.size() >> (8 * index));
}

}  // namespace

Stream::Stream(const scenario::Scenario& scenario, std::size_t origin, std::size_t entries_max)
    : phase_{origin * 7919} {
  scenario::Load load{scenario, origin};
  while (const std::optional<scenario::Offer> offer = load.next()) offers_.push_back(*offer);
  blocks_.resize(offers_.size() + entries_max);
}

void Stream::append(const Block& block) {
  const std::size_t count = blocks().size();
  TALLYRUN_CHECK(count < blocks_.size() && block.range.begin == end_of(count));
  blocks_[count] = block;
  count_.store(count + 1, std::memory_order_release);
}

Slice Stream::read(Range range) const {
  if (range.empty()) return {};
  return Slice::build(range.size(), [&](MutableByteView out) {
    walk_pattern(phase_ + range.begin, out.size(),
                 [&](std::size_t done, ByteView piece) { std::ranges::copy(piece, &out[done]); });
    const std::span<const Block> all = blocks();
    auto block = std::ranges::upper_bound(all, range.begin, {}, [](const Block& it) { return it.range.end; });
    for (; block != all.end() && block->range.begin < range.end; ++block) {
      const Range length = range.within({block->range.begin, block->range.begin + kLengthBytes});
      for (Offset at = length.begin; at < length.end; ++at) {
        out[at - range.begin] = length_byte(*block, at - block->range.begin);
      }
    }
  });
}

bool Stream::matches(const Block& block, ByteView bytes) const {
  if (bytes.size() != block.range.size()) return false;
  bool same = true;
  for (std::size_t index = 0; index < kLengthBytes; ++index)
    same &= bytes[index] == length_byte(block, index);
  const ByteView body = bytes.subspan(kLengthBytes);
  walk_pattern(phase_ + block.range.begin + kLengthBytes, body.size(), [&](std::size_t done, ByteView piece) {
    same &= std::memcmp(&body[done], piece.data(), piece.size()) == 0;
  });
  return same;
}

}  // namespace tallyrun::sim::flow
