#include "sim/flow/score.h"

#include <cmath>

#include "sim/flow/disturbances.h"

namespace tallyrun::sim::flow {
namespace {

constexpr Duration kChurnPeriod = 10s;

void add_throughput(const Deliveries& deliveries, Period scored, Figures& figures) {
  const std::vector<Rate> goodputs = deliveries.goodputs(scored);
  const std::vector<Rate> fair = deliveries.fair_rates(scored);
  std::pair<double, std::size_t> worst{INFINITY, 0};
  for (std::size_t origin = 0; origin < fair.size(); ++origin) {
    if (fair[origin] > Rate{}) worst = std::min(worst, {goodputs[origin] / fair[origin], origin});
  }
  figures["optimum_mb_s"] = to_megabytes(sum_of(fair));
  figures["goodput_mb_s"] = to_megabytes(sum_of(goodputs));
  figures["share_of_optimum"] = sum_of(goodputs) / sum_of(fair);
  figures["worst_origin_share"] = worst.first;
  figures["worst_share_origin"] = worst.second;
}

void add_latency(const Deliveries& deliveries, Period scored, Figures& figures) {
  Latencies all = deliveries.latencies(scored);
  std::vector<Latencies> by_origin(deliveries.record().sites.size());
  for (const Delivery& delivery : deliveries.saved_in(scored)) {
    by_origin[delivery.origin].add(delivery.latency(), delivery.block.batches);
  }
  std::pair<Duration, std::size_t> worst{};
  for (std::size_t origin = 0; origin < by_origin.size(); ++origin) {
    worst = std::max(worst, {by_origin[origin].quantile(0.99), origin});
  }
  figures["round_trip_ms"] = to_milliseconds(deliveries.record().scenario.round_trip_max());
  figures["p50_ms"] = to_milliseconds(all.quantile(0.5));
  figures["p99_ms"] = to_milliseconds(all.quantile(0.99));
  figures["max_ms"] = to_milliseconds(all.quantile(1));
  figures["worst_origin_p99_ms"] = to_milliseconds(worst.first);
  figures["worst_p99_origin"] = worst.second;
}

void add_submissions(const Deliveries& deliveries, Period scored, Figures& figures) {
  const std::vector<SiteRecord>& sites = deliveries.record().sites;
  std::size_t due = 0;
  for (const SiteRecord& site : sites) {
    for (const scenario::Offer& offer : site.offers) due += scored.contains(offer.due) ? 1 : 0;
  }
  std::size_t saved = 0;
  Latencies latencies;
  for (const Delivery& delivery : deliveries.all()) {
    const Block& block = delivery.block;
    for (const auto& offer :
         std::span{sites[delivery.origin].offers}.subspan(block.first_offer, block.batches)) {
      if (!scored.contains(offer.due)) continue;
      latencies.add(time_between(offer.due, delivery.delivered_at), 1);
      ++saved;
    }
  }
  if (due > saved) latencies.add(kForever, due - saved);
  figures["submit_p99_ms"] = to_milliseconds(latencies.quantile(0.99));
  figures["saved"] = saved;
  figures["refused"] = due - saved;
}

void add_faults(const Deliveries& deliveries, Period scored, Figures& figures) {
  const std::vector<Absence> all = absences(deliveries);
  Latencies bystanders = bystander_latencies(deliveries, all, scored);
  Duration longest{};
  for (const Absence& it : all) longest = std::max(longest, time_between(it.fault.end, it.caught_up_at));
  figures["bystander_p99_ms"] = to_milliseconds(bystanders.quantile(0.99));
  figures["bystander_max_ms"] = to_milliseconds(bystanders.quantile(1));
  figures["catch_up_s"] = to_milliseconds(longest) / 1e3;
}

void add_changes(const Deliveries& deliveries, Period scored, Figures& figures) {
  const Record& record = deliveries.record();
  Duration longest{};
  double churn = 0;
  for (const Period stretch : deliveries.stretches({0s, scored.end})) {
    if (stretch.begin > 0s) longest = std::max(longest, recovery_time(deliveries, stretch));
    const std::size_t first = record.sample_at(std::max(scored.begin, stretch.end - kChurnPeriod));
    for (std::size_t sample = first + 1; sample <= record.sample_at(stretch.end); ++sample) {
      churn = std::max(churn, plan_moved(record, sample));
    }
  }
  figures["recovery_s"] = to_milliseconds(longest) / 1e3;
  figures["plan_churn"] = churn;
}

std::size_t count_violations(const Deliveries& deliveries) {
  std::size_t count = 0;
  for (const Delivery& delivery : deliveries.all()) {
    if (delivery.delivered_at == kForever) count += delivery.block.batches;
  }
  for (const SiteRecord& site : deliveries.record().sites) count += std::llround(site.at_end[kWrongBlocks]);
  return count;
}

void add_costs(const Record& record, std::size_t first, std::size_t last, Figures& figures) {
  std::size_t memory = 0;
  double control_share = 0;
  for (std::size_t site = 0; site < record.sites.size(); ++site) {
    for (const Sample& sample : record.sites[site].samples) memory = std::max(memory, sample.memory_peak);
    const Tally tally = record.tally(site, first, last);
    control_share = std::max(control_share, tally[kControlBytes] / tally[kUplinkCapacity]);
  }
  const Tally total = record.total(first, last);
  const double goodput = figures["goodput_mb_s"].get<double>() * 1e6 * to_seconds(record.scenario.measure);
  figures["wire_expansion"] = total[kUplinkBytes] / (goodput * static_cast<double>(record.sites.size() - 1));
  figures["peak_memory_mb"] = static_cast<double>(memory) / 1e6;
  figures["worst_control_share"] = control_share;
  figures["mean_packet_bytes"] = total[kUplinkBytes] / total[kUplinkPackets];
}

// Adds up to 100. Headers are what remains: those of IP, UDP, the seal and the chunks.
Figures uplink_account(const Tally& total) {
  const double dropped = total[kDroppedInCore] + total[kDroppedAtDownlink] + total[kDroppedAtSocket];
  const double explained =
      total[kAcceptedBlockBytes] + total[kControlBytes] + total[kDuplicateBytes] + dropped;
  const double percent = 100 / total[kUplinkCapacity];
  return {{"goodput", total[kAcceptedBatchBytes] * percent},
          {"idle", (total[kUplinkCapacity] - total[kUplinkBytes]) * percent},
          {"headers", (total[kUplinkBytes] - explained) * percent},
          {"block_overhead", (total[kAcceptedBlockBytes] - total[kAcceptedBatchBytes]) * percent},
          {"control", total[kControlBytes] * percent},
          {"duplicates", total[kDuplicateBytes] * percent},
          {"dropped", dropped * percent}};
}

// In the same unit, but overlapping the account: a repair that was needed is goodput.
Figures setbacks(const Tally& total) {
  const double percent = 100 / total[kUplinkCapacity];
  return {{"repair", total[kRepairBytes] * percent},
          {"rerouted", total[kReroutedBytes] * percent},
          {"stale_at_relay", total[kStaleRelayBytes] * percent},
          {"dropped_for_memory", total[kDroppedForMemory] * percent},
          {"dropped_without_keys", total[kDroppedWithoutKeys] * percent},
          {"dropped_at_uplink", total[kDroppedAtUplink] * percent},
          {"dropped_in_core", total[kDroppedInCore] * percent},
          {"dropped_at_downlink", total[kDroppedAtDownlink] * percent},
          {"dropped_at_socket", total[kDroppedAtSocket] * percent}};
}

}  // namespace

Figures score(const Deliveries& deliveries) {
  const Record& record = deliveries.record();
  const Period scored{record.scenario.warmup, record.scenario.load_end()};
  const std::size_t first = record.sample_at(scored.begin);
  const std::size_t last = record.sample_at(scored.end);
  const Tally total = record.total(first, last);

  Figures figures{
      {"scenario", record.scenario.name}, {"seed", record.scenario.seed}, {"sites", record.sites.size()}};
  add_throughput(deliveries, scored, figures);
  add_latency(deliveries, scored, figures);
  add_submissions(deliveries, scored, figures);
  add_faults(deliveries, scored, figures);
  add_changes(deliveries, scored, figures);
  figures["violations"] = count_violations(deliveries);
  add_costs(record, first, last, figures);
  figures["repair_requests"] = std::llround(total[kRepairRequests]);
  figures["stalled_relays"] = std::llround(total[kStalledRelays]);
  figures["uplink_percent"] = uplink_account(total);
  figures["setback_percent"] = setbacks(total);
  return figures;
}

double to_milliseconds(Duration span) { return span == kForever ? INFINITY : to_seconds(span) * 1e3; }
double to_megabytes(Rate rate) { return rate.bytes_per_second / 1e6; }

}  // namespace tallyrun::sim::flow
