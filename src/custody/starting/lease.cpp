#include "custody/starting/lease.h"

#include <algorithm>
#include <utility>

namespace tallyrun::custody {

void Lease::on_raised(std::uint64_t counter, Instant now) {
  constexpr std::size_t kRisesMax = 16;  // more than fit in a lease
  rises_.push_back({counter, now});
  if (rises_.size() > kRisesMax) rises_.pop_front();
}

void Lease::on_echo(MemberId voter, std::uint64_t counter) {
  if (rises_.empty() || counter > rises_.back().counter) return;
  std::uint64_t& echoed = echoed_[voter];
  for (auto rise = rises_.rbegin(); rise != rises_.rend() && rise->counter > echoed; ++rise) {
    if (rise->counter <= counter) ++rise->voters;
  }
  echoed = std::max(echoed, counter);
}

void Lease::forget(MemberId member) {
  const std::uint64_t echoed = std::exchange(echoed_[member], 0);
  for (Rise& rise : rises_) rise.voters -= rise.counter <= echoed ? 1 : 0;
}

Lease::Rise Lease::renewal(std::size_t voters) const {
  const auto rise =
      std::find_if(rises_.rbegin(), rises_.rend(), [&](const Rise& it) { return it.voters >= voters; });
  return rise == rises_.rend() ? Rise{} : *rise;
}

}  // namespace tallyrun::custody
