#include "lab/judge/timeline.h"

namespace tallyrun::lab {

Timeline::Timeline(const Fates& fates) {
  for (const Fate& fate : fates.all()) {
    const double bytes = fate.offer->bytes;
    slot(fate.offer->due).offered_bytes += bytes;
    if (fate.delivered != kNotYet) slot(fate.delivered).delivered_bytes += bytes;
    if (!fate.saved()) continue;
    slot(fate.saved_at()).saved_bytes += bytes;
    slot(fate.saved_at()).latencies_ms.add(milliseconds_between(fate.saved_at(), fate.delivered));
  }
}

Timeline::Totals& Timeline::slot(Moment moment) {
  const auto index = static_cast<std::size_t>(std::max(moment, {}) / kStep);
  if (index >= slots_.size()) slots_.resize(index + 1);
  return slots_[index];
}

Timeline::Totals Timeline::in(Period period) const {
  Totals totals;
  for (auto index = (period.begin + kStep - 1ns) / kStep; index * kStep < std::min(period.end, end());
       ++index) {
    const Totals& slot = slots_[static_cast<std::size_t>(index)];
    totals.offered_bytes += slot.offered_bytes;
    totals.saved_bytes += slot.saved_bytes;
    totals.delivered_bytes += slot.delivered_bytes;
    totals.latencies_ms.add(slot.latencies_ms);
  }
  return totals;
}

}  // namespace tallyrun::lab
