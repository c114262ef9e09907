#include "lab/judge/samples.h"
#include "lab/judge/scores.h"

namespace tallyrun::lab {
namespace {

// For each site, when the batches saved do not count it as a bystander.
using Absences = std::vector<std::vector<Period>>;

// The batches that must arrive everywhere, in the order in which they were saved.
std::vector<std::size_t> in_saving_order(std::span<const Fate> all) {
  std::vector<std::size_t> order;
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (all[index].saved() && !all[index].lost_with_disk) order.push_back(index);
  }
  std::sort(order.begin(), order.end(),
            [&](auto a, auto b) { return all[a].saved_at() < all[b].saved_at(); });
  return order;
}

// The first moment, from `from` on, at which everything saved more than two round trips earlier has arrived.
Moment caught_up(const Fates& fates, std::span<const std::size_t> order, std::span<const Moment> arrivals,
                 Duration allowed, Moment from) {
  Moment moment = from;
  for (const std::size_t index : order) {
    if (fates.all()[index].saved_at() + allowed > moment) break;
    moment = std::max(moment, arrivals[index]);
  }
  return moment;
}

Absences score_catching_up(const Fates& fates, Report& report) {
  const Duration allowed = 2 * fates.scenario().round_trip_max();
  const std::vector<std::size_t> order = in_saving_order(fates.all());
  Absences absences(fates.sites());
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    if (fates.faults_at(site).empty()) continue;
    const std::vector<Moment> arrivals = fates.arrivals(site);
    for (const Fates::Fault& fault : fates.faults_at(site)) {
      const Moment back = caught_up(fates, order, arrivals, allowed, fault.when.end);
      absences[site].push_back({fault.when.begin - allowed, back});
      double& settled = report.event_settled_s[fault.event - fates.scenario().events.data()];
      settled = std::max(settled, milliseconds_between(fault.when.end, back) / 1e3);
      report.catch_up_s = std::max(report.catch_up_s, settled);
    }
  }
  return absences;
}

void score_bystanders(const Fates& fates, const Absences& absences, Report& report) {
  const auto absent = [&](std::size_t site, const Fate& fate) {
    return std::any_of(absences[site].begin(), absences[site].end(),
                       [&](Period period) { return period.contains(fate.saved_at()); });
  };
  struct Counted {
    std::size_t index;
    std::optional<Moment> delivered;
  };
  std::vector<Counted> batches;
  for (std::size_t index = 0; index < fates.all().size(); ++index) {
    const Fate& fate = fates.all()[index];
    if (fates.scenario().scores(fate.saved_at()) && !absent(fate.origin, fate)) batches.push_back({index});
  }
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    const std::vector<Moment> arrivals = fates.arrivals(site);
    for (Counted& batch : batches) {
      const Fate& fate = fates.all()[batch.index];
      if (site == fate.origin || absent(site, fate)) continue;
      batch.delivered = std::max(batch.delivered.value_or(Moment{}), arrivals[batch.index]);
    }
  }
  Samples latencies;
  for (const Counted& batch : batches) {
    if (batch.delivered)
      latencies.add(milliseconds_between(fates.all()[batch.index].saved_at(), *batch.delivered));
  }
  if (report.saved == 0) latencies.add(report.max_ms);
  report.bystander_p99_ms = latencies.quantile(0.99);
  report.bystander_max_ms = latencies.quantile(1);
}

}  // namespace

void score_faults(const Fates& fates, Report& report) {
  score_bystanders(fates, score_catching_up(fates, report), report);
}

}  // namespace tallyrun::lab
