#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"

namespace tallyrun::custody {

// Which incarnations and counters a starting node believes that it has had.
//
// A liar must not push it to the end of the numbers, so one member's word goes only so far. But a liar can
// push it right to that limit, and honest members then remember more. So the limit gives way to numbers
// that are just above the node's own, or above what most peers say.
class PlausibilityBound {
 public:
  static constexpr std::uint64_t kHearsayMax = std::uint64_t{1} << 56;
  // 256 starts. A liar gains this much for each write to the node's disk, which would take it years.
  static constexpr std::uint64_t kSlack = std::uint64_t{1} << 32;
  static constexpr std::uint64_t kMajorityMax = std::uint64_t{1} << 62;

  // `own` is what the node has stored.
  [[nodiscard]] bool believes(MemberId peer, std::uint64_t number, std::uint64_t own, std::size_t peers) {
    if (number <= std::max(kHearsayMax, own + kSlack)) return true;
    boasts_[peer] = std::min(number, kMajorityMax);
    const auto seconds = [&](const auto& boast) { return boast.second + kSlack >= number; };
    return 2 * static_cast<std::size_t>(std::count_if(boasts_.begin(), boasts_.end(), seconds)) > peers;
  }

 private:
  std::map<MemberId, std::uint64_t> boasts_;
};

}  // namespace tallyrun::custody
