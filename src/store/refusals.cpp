#include "store/refusals.h"

#include <algorithm>
#include <utility>

namespace tallyrun::store {

Refusals::Refusal Refusals::add(Range range) {
  const auto next =
      std::ranges::find_if(refusals_, [&](const Refusal& it) { return it.range.end > range.begin; });
  if (next == refusals_.end()) return refusals_.emplace_back(Refusal{range});
  if (next->range.begin <= range.begin) return *next;
  return *refusals_.insert(next, {range.within({0, next->range.begin})});
}

void Refusals::remove(Range range) {
  for (const auto& [refused, rounds] : std::exchange(refusals_, {})) {
    for (const Range rest : {refused.within({0, range.begin}), refused.within({range.end, UINT64_MAX})}) {
      if (!rest.empty()) refusals_.push_back({rest, rounds});
    }
  }
}

void Refusals::count_round() {
  for (Refusal& refusal : refusals_) refusal.rounds += refusal.has_lasted() ? 0 : 1;
}

}  // namespace tallyrun::store
