// How answers are counted against a threshold.
#pragma once

#include <algorithm>
#include <vector>

namespace tallyrun::quorum {

// The largest number that is under a third of them.
constexpr std::size_t hostile_max(std::size_t members) { return (std::max<std::size_t>(members, 1) - 1) / 3; }

// The highest value that at least `count` of the answers reach, or a blank one if there are too few.
template <typename Value>
Value reached_by(std::size_t count, std::vector<Value> answers) {
  if (count == 0 || count > answers.size()) return {};
  const auto last = answers.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(answers, last, std::greater{});
  return *last;
}

}  // namespace tallyrun::quorum
