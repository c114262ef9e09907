#include "custody/starting/lease.h"

#include <algorithm>
#include <utility>

namespace tallyrun::custody {

void Lease::on_raised(std::uint64_t counter, Instant now) {
  constexpr std::size_t kRisesMax = 16;  // more than fit in a lease
  rises_.push_back({counter, now});
  if (rises_.size() > kRisesMax) rises_.pop_front();
}

void Lease::on_synced(MemberId peer, std::uint64_t counter) {
  if (rises_.empty() || counter > rises_.back().counter) return;
  std::uint64_t& synced = synced_[peer];
  for (auto rise = rises_.rbegin(); rise != rises_.rend() && rise->counter > synced; ++rise) {
    if (rise->counter <= counter) ++rise->peers;
  }
  synced = std::max(synced, counter);
}

void Lease::forget(MemberId peer) {
  const std::uint64_t synced = std::exchange(synced_[peer], 0);
  for (Rise& rise : rises_) rise.peers -= rise.counter <= synced ? 1 : 0;
}

Lease::Rise Lease::renewal(std::size_t peers) const {
  const auto rise =
      std::find_if(rises_.rbegin(), rises_.rend(), [&](const Rise& it) { return it.peers >= peers; });
  return rise == rises_.rend() ? Rise{} : *rise;
}

}  // namespace tallyrun::custody
