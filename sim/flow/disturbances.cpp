#include "sim/flow/disturbances.h"

namespace tallyrun::sim::flow {
namespace {

constexpr Duration kRecoveryWindow = 2s;
constexpr Duration kRecoveryStep = 100ms;
constexpr double kRecoveredShare = 0.85;

Duration promise_of(const Deliveries& deliveries) {
  return 2 * deliveries.record().scenario.round_trip_max();
}

// The first time from `time` on at which the site lacks nothing that was saved two round trips earlier.
Duration caught_up_at(const Deliveries& deliveries, std::size_t site, Duration time) {
  const Duration promise = promise_of(deliveries);
  for (const Delivery& delivery : deliveries.all()) {
    if (delivery.block.saved_at + promise > time) break;
    time = std::max(time, deliveries.accepted_at(delivery, site));
  }
  return time;
}

}  // namespace

std::vector<Absence> absences(const Deliveries& deliveries) {
  std::vector<Absence> found;
  for (const scenario::Event& event : deliveries.record().scenario.events) {
    if (!event.is_fault()) continue;
    for (const std::size_t site : event.sites) {
      found.push_back({site, {event.begin, event.end}, caught_up_at(deliveries, site, event.end)});
    }
  }
  return found;
}

Latencies bystander_latencies(const Deliveries& deliveries, std::span<const Absence> absences,
                              Period period) {
  const Duration promise = promise_of(deliveries);
  Latencies latencies;
  for (const Delivery& delivery : deliveries.saved_in(period)) {
    const Duration saved_at = delivery.block.saved_at;
    std::vector<bool> excused(deliveries.record().sites.size());
    for (const Absence& absence : absences) {
      if (Period{absence.fault.begin - promise, absence.caught_up_at}.contains(saved_at))
        excused[absence.site] = true;
    }
    if (excused[delivery.origin]) continue;
    Duration delivered_at = saved_at;
    for (std::size_t site = 0; site < excused.size(); ++site) {
      if (!excused[site]) delivered_at = std::max(delivered_at, deliveries.accepted_at(delivery, site));
    }
    latencies.add(time_between(saved_at, delivered_at), delivery.block.batches);
  }
  return latencies;
}

Duration recovery_time(const Deliveries& deliveries, Period stretch) {
  const Rate enough = sum_of(deliveries.fair_rates(stretch)) * kRecoveredShare;
  Duration recovered_at = stretch.begin;
  bool healthy = true;
  for (Duration begin = stretch.begin; begin + kRecoveryWindow <= stretch.end; begin += kRecoveryStep) {
    const Period window{begin, begin + kRecoveryWindow};
    healthy = sum_of(deliveries.goodputs(window)) >= enough &&
              deliveries.latencies(window).quantile(0.99) < promise_of(deliveries);
    if (!healthy) recovered_at = begin + kRecoveryStep;
  }
  return healthy ? recovered_at - stretch.begin : kForever;
}

double plan_moved(const Record& record, std::size_t sample) {
  double moved = 0;
  double saved = 0;
  for (std::size_t site = 0; site < record.sites.size(); ++site) {
    const std::optional<Claims>& claims = record.sites[site].samples[sample].claims;
    const double bytes = record.tally(site, sample - 1, sample)[kSavedBytes];
    saved += bytes;
    if (claims) moved += bytes * claims->plan_moved;
  }
  return saved > 0 ? moved / saved : 0;
}

}  // namespace tallyrun::sim::flow
