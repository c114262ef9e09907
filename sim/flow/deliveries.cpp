#include "sim/flow/deliveries.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace tallyrun::sim::flow {
namespace {

Duration saved_at(const Delivery& delivery) { return delivery.block.saved_at; }

Rate offered_in(const std::vector<scenario::Offer>& offers, Period period) {
  double bytes = 0;
  auto offer = std::ranges::lower_bound(offers, period.begin, {}, &scenario::Offer::due);
  for (; offer != offers.end() && offer->due < period.end; ++offer)
    bytes += static_cast<double>(offer->bytes());
  return Rate::of(bytes, period.length());
}

}  // namespace

void Latencies::add(Duration latency, std::size_t batches) {
  entries_.emplace_back(latency, batches);
  batches_ += batches;
}

Duration Latencies::quantile(double part) {
  std::ranges::sort(entries_);
  std::size_t within = 0;
  for (const auto& [latency, batches] : entries_) {
    within += batches;
    if (static_cast<double>(within) >= part * static_cast<double>(batches_)) return latency;
  }
  return 0s;
}

Deliveries::Deliveries(const Record& record) : record_{record} {
  for (std::size_t origin = 0; origin < record.sites.size(); ++origin) {
    const std::vector<Block>& blocks = record.sites[origin].blocks;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      Delivery& delivery = deliveries_.emplace_back(Delivery{origin, index, blocks[index]});
      for (std::size_t site = 0; site < record.sites.size(); ++site) {
        delivery.delivered_at = std::max(delivery.delivered_at, accepted_at(delivery, site));
      }
    }
  }
  std::ranges::stable_sort(deliveries_, {}, saved_at);
}

std::span<const Delivery> Deliveries::saved_in(Period period) const {
  return {std::ranges::lower_bound(deliveries_, period.begin, {}, saved_at),
          std::ranges::lower_bound(deliveries_, period.end, {}, saved_at)};
}

Duration Deliveries::accepted_at(const Delivery& delivery, std::size_t site) const {
  if (site == delivery.origin) return delivery.block.saved_at;
  const std::vector<Duration>& times = record_.sites[site].accepted_at[delivery.origin];
  return delivery.index < times.size() ? times[delivery.index] : kForever;
}

Latencies Deliveries::latencies(Period period) const {
  Latencies latencies;
  for (const Delivery& delivery : saved_in(period)) latencies.add(delivery.latency(), delivery.block.batches);
  return latencies;
}

std::vector<Rate> Deliveries::goodputs(Period period) const {
  std::vector<Rate> rates(record_.sites.size());
  for (const Delivery& delivery : deliveries_) {
    if (!period.contains(delivery.delivered_at)) continue;
    rates[delivery.origin] += Rate::of(static_cast<double>(delivery.block.batch_bytes), period.length());
  }
  return rates;
}

std::vector<Rate> Deliveries::fair_rates(Period period) const {
  std::vector<Rate> means(record_.sites.size());
  for (const Period stretch : stretches(period)) {
    std::vector<plan::Site> sites = record_.scenario.plan_at(stretch.begin);
    for (std::size_t site = 0; site < sites.size(); ++site) {
      sites[site].demand = offered_in(record_.sites[site].offers, stretch);
    }
    const std::vector<Rate> rates = plan::fair_rates(sites);
    for (std::size_t site = 0; site < sites.size(); ++site) {
      means[site] += rates[site] * ratio(stretch.length(), period.length());
    }
  }
  return means;
}

std::vector<Period> Deliveries::stretches(Period period) const {
  std::set<Duration> ends{period.end};
  for (const scenario::Event& event : record_.scenario.events) {
    if (!event.is_fault()) ends.insert({event.begin, event.end});
  }
  std::vector<Period> stretches;
  for (const Duration end : ends) {
    if (end > period.begin && end <= period.end) stretches.push_back({std::exchange(period.begin, end), end});
  }
  return stretches;
}

Rate sum_of(const std::vector<Rate>& rates) { return std::accumulate(rates.begin(), rates.end(), Rate{}); }

}  // namespace tallyrun::sim::flow
