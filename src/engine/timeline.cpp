#include "engine/timeline.h"

#include <algorithm>

namespace tallyrun::engine {

void Timeline::record(ledger::Sequence next, std::size_t moments_max, Instant now) {
  constexpr double kFinest = 1.0 / 32;
  if (!moments_.empty() && next == moments_.back().next) return;
  if (!moments_.empty() && next < moments_.back().next) moments_.clear();
  if (moments_.size() >= moments_max) {
    for (double gap_per_age = kFinest; moments_.size() > moments_max * 3 / 4; gap_per_age *= 2)
      thin_out(gap_per_age, now);
  }
  moments_.push_back({now, next});
}

ledger::Sequence Timeline::at(Instant then) const {
  const auto later = std::ranges::upper_bound(moments_, then, {}, &Moment::at);
  return later == moments_.begin() ? 0 : std::prev(later)->next;
}

// The first and the last stay.
void Timeline::thin_out(double gap_per_age, Instant now) {
  std::size_t kept = 1;
  for (std::size_t index = 1; index + 1 < moments_.size(); ++index) {
    const Instant gap_end = moments_[index + 1].at;
    if (gap_end - moments_[kept - 1].at > (now - gap_end + 1ms) * gap_per_age)
      moments_[kept++] = moments_[index];
  }
  moments_[kept] = moments_.back();
  moments_.resize(kept + 1);
}

}  // namespace tallyrun::engine
