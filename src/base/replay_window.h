#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <optional>

namespace tallyrun {

// Lets each counter through once, in any order, unless it is far behind the newest.
template <std::uint64_t Size>
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = Size;

  // Nothing for a repeat. Otherwise the change in how many counters are missing: k after a gap of k,
  // and -1 for one that fills a gap.
  [[nodiscard]] std::optional<int> admit(std::uint32_t counter) {
    if (counter >= end_) return advance_to(counter);
    if (end_ - counter > kSize || seen_[counter % kSize]) return std::nullopt;
    seen_[counter % kSize] = true;
    return -1;
  }

 private:
  int advance_to(std::uint64_t counter) {
    const std::uint64_t gap = counter - end_;
    for (std::uint64_t skipped = counter - std::min(gap, kSize); skipped < counter; ++skipped) {
      seen_[skipped % kSize] = false;
    }
    seen_[counter % kSize] = true;
    end_ = counter + 1;
    return static_cast<int>(std::min<std::uint64_t>(gap, 1 << 30));
  }

  std::uint64_t end_ = 0;
  std::bitset<kSize> seen_;
};

}  // namespace tallyrun
