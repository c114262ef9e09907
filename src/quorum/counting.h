// How answers are counted against a threshold.
#pragma once

#include <algorithm>
#include <limits>
#include <vector>

namespace tallyrun::quorum {

// The highest value that at least `count` of the answers reach. With too few answers that is the lowest there
// is, and with a count of zero the highest.
template <typename Value>
Value reached_by(std::size_t count, std::vector<Value> answers) {
  if (count == 0) return std::numeric_limits<Value>::max();
  if (count > answers.size()) return std::numeric_limits<Value>::lowest();
  const auto last = answers.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(answers, last, std::greater{});
  return *last;
}

}  // namespace tallyrun::quorum
