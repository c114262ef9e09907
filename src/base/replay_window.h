#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace tallyrun {

// Lets each counter through once, in any order, unless it is far behind the newest. It takes memory only from
// the first gap on, and that grows with the counters. So a peer that sends little costs little.
template <std::uint64_t Size>
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = Size;
  static_assert(std::has_single_bit(kSize));

  // Nothing for a repeat. Otherwise the change in how many counters are missing: k after a gap of k,
  // and -1 for one that fills a gap.
  [[nodiscard]] std::optional<int> admit(std::uint32_t counter) {
    if (counter >= end_) return advance_to(counter);
    if (counter >= unbroken_from_ || end_ - counter > kSize || seen_[counter % kSize]) return std::nullopt;
    seen_[counter % kSize] = true;
    return -1;
  }

 private:
  int advance_to(std::uint64_t counter) {
    const std::uint64_t gap = counter - end_;
    if (gap > 0) {
      seen_.resize(std::min(std::bit_ceil(counter + 64), kSize));
      mark(unbroken_from_, end_, true);
      mark(end_, counter, false);
      unbroken_from_ = counter;
    }
    end_ = counter + 1;
    return static_cast<int>(std::min<std::uint64_t>(gap, 1 << 30));
  }
  void mark(std::uint64_t begin, std::uint64_t end, bool is_seen) {
    const std::uint64_t first = begin % kSize, count = std::min(end - begin, kSize);
    const std::uint64_t before_wrap = std::min(count, kSize - first);
    std::fill_n(seen_.begin() + static_cast<std::ptrdiff_t>(first), before_wrap, is_seen);
    std::fill_n(seen_.begin(), count - before_wrap, is_seen);
  }

  // All between these have come, and are marked only at the next gap: the marks are seldom in the cache.
  std::uint64_t unbroken_from_ = 0, end_ = 0;
  std::vector<bool> seen_;
};

}  // namespace tallyrun
