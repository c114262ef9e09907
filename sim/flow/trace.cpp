#include "sim/flow/trace.h"

#include <cmath>
#include <numeric>

#include "lab/scoring/bystanders.h"
#include "lab/scoring/phases.h"

namespace tallyrun::sim::flow {
namespace {

// What happened from one sample to a later one.
struct Span {
  Span(const Record& record, const scoring::Run& run, std::size_t first, std::size_t last)
      : run{run},
        first{first},
        last{last},
        period{record.sample_times[first], record.sample_times[last]},
        goodputs{goodputs_in(run, period)},
        fair_rates{fair_rates_in(run, period)} {}

  double megabits(double bytes) const { return Rate::of(bytes, period.length()) / Rate::megabits(1); }

  const scoring::Run& run;
  std::size_t first, last;
  scoring::Period period;
  std::vector<Rate> goodputs, fair_rates;
};

Rate sum_of(const std::vector<Rate>& rates) { return std::accumulate(rates.begin(), rates.end(), Rate{}); }
std::int64_t whole_milliseconds(Duration span) { return span / 1ms; }

std::string_view name_of(multicast::Limit limit) {
  constexpr std::string_view kNames[] = {"demand", "uplinks", "own-uplink", "downlink", "operator"};
  return kNames[static_cast<std::size_t>(limit)];
}

// The mean of what a site claimed in the span's samples.
template <typename Get>
double mean_claim(const SiteRecord& site, const Span& span, Get get) {
  double sum = 0;
  double count = 0;
  for (std::size_t sample = span.first + 1; sample <= span.last; ++sample) {
    if (!site.samples[sample].claims) continue;
    sum += get(*site.samples[sample].claims);
    ++count;
  }
  return count > 0 ? sum / count : 0;
}

void add_links(const Record& record, std::size_t index, const Span& span, Figures& row) {
  const SiteRecord& site = record.sites[index];
  const Tally tally = record.tally(index, span.first, span.last);
  Duration uplink_queue{};
  Duration downlink_queue{};
  for (std::size_t sample = span.first + 1; sample <= span.last; ++sample) {
    uplink_queue = std::max(uplink_queue, site.samples[sample].uplink_queue);
    downlink_queue = std::max(downlink_queue, site.samples[sample].downlink_queue);
  }
  row["up"] = span.megabits(tally[kUplinkCapacity]);
  row["up_seen"] =
      mean_claim(site, span, [](const Claims& it) { return it.self.uplink / Rate::megabits(1); });
  row["up_use"] = tally[kUplinkBytes] / tally[kUplinkCapacity];
  row["up_q"] = whole_milliseconds(uplink_queue);
  row["up_drop"] = tally[kDroppedAtUplink] / tally[kUplinkCapacity];
  row["down"] = span.megabits(tally[kDownlinkCapacity]);
  row["down_seen"] =
      mean_claim(site, span, [](const Claims& it) { return it.self.downlink / Rate::megabits(1); });
  row["down_use"] = tally[kDownlinkBytes] / tally[kDownlinkCapacity];
  row["down_q"] = whole_milliseconds(downlink_queue);
  row["down_drop"] = tally[kDroppedAtDownlink] / tally[kDownlinkCapacity];
  row["control"] = tally[kControlBytes] / tally[kUplinkCapacity];
  row["repair"] = tally[kRepairBytes] / tally[kUplinkCapacity];
}

void add_stream(const Record& record, std::size_t index, const Span& span, Figures& row) {
  const SiteRecord& site = record.sites[index];
  const std::optional<Claims>& claims = site.samples[span.last].claims;
  const std::vector<Duration> arrivals = span.run.arrivals(index);
  scoring::Samples sent;
  scoring::Samples received;
  for (std::size_t number = 0; number < arrivals.size(); ++number) {
    const scoring::Batch& batch = span.run.batches[number];
    if (!span.period.contains(batch.saved)) continue;
    if (batch.origin == index) sent.add(batch.latency_ms());
    received.add(scoring::milliseconds_between(batch.saved, arrivals[number]));
  }
  row["relay_q"] =
      std::llround(mean_claim(site, span, [](const Claims& it) { return to_milliseconds(it.relay_queue); }));
  row["demand"] = mean_claim(site, span, [](const Claims& it) { return to_megabytes(it.self.demand); });
  row["allowed"] = mean_claim(site, span, [](const Claims& it) { return to_megabytes(it.allowance); });
  row["goodput"] = to_megabytes(span.goodputs[index]);
  row["fair"] = to_megabytes(span.fair_rates[index]);
  row["limit"] = claims ? name_of(claims->limit) : "down";
  row["relays"] = claims ? claims->relays : 0;
  row["p99_out"] = sent.quantile(0.99);
  row["p99_in"] = received.quantile(0.99);
}

Figures describe_site(const Record& record, std::size_t site, const Span& span, Figures row) {
  add_links(record, site, span, row);
  add_stream(record, site, span, row);
  return row;
}

// The largest of each queue, and the sums of what the nodes believe.
void add_sites(const Record& record, std::size_t index, Figures& row) {
  std::pair<Duration, std::size_t> relay_queue{};
  Sample worst;
  Rate allowed;
  Rate uplinks_seen;
  Rate uplinks;
  for (std::size_t site = 0; site < record.sites.size(); ++site) {
    const Sample& sample = record.sites[site].samples[index];
    worst.uplink_queue = std::max(worst.uplink_queue, sample.uplink_queue);
    worst.downlink_queue = std::max(worst.downlink_queue, sample.downlink_queue);
    worst.memory_peak = std::max(worst.memory_peak, sample.memory_peak);
    if (!sample.claims) continue;
    relay_queue = std::max(relay_queue, {sample.claims->relay_queue, site});
    allowed += sample.claims->allowance;
    uplinks_seen += sample.claims->self.uplink;
    uplinks += record.scenario.site_at(site, record.sample_times[index] - 1ns).uplink;
  }
  row["allowed"] = to_megabytes(allowed);
  row["up_seen"] = uplinks_seen / uplinks;
  row["relay_q"] = whole_milliseconds(relay_queue.first);
  row["at"] = relay_queue.second;
  row["up_q"] = whole_milliseconds(worst.uplink_queue);
  row["down_q"] = whole_milliseconds(worst.downlink_queue);
  row["memory_mb"] = static_cast<double>(worst.memory_peak) / 1e6;
}

Figures time_of(const Record& record, const Span& span) {
  return {{"t", (span.period.begin - record.scenario.warmup) / 1s}};
}

}  // namespace

std::vector<Figures> trace_network(const Record& record) {
  const scoring::Run run = run_of(record);
  const scoring::Series everyone = latencies_of(run);
  const scoring::Series bystanders = scoring::Bystanders{run}.latencies();
  std::vector<Figures> rows;
  for (std::size_t sample = 1; sample < record.sample_times.size(); ++sample) {
    const Span span{record, run, sample - 1, sample};
    const Tally total = record.total(sample - 1, sample);
    const double percent = 100 / total[kUplinkCapacity];
    scoring::Samples latencies = everyone.samples_in(span.period);
    Figures& row = rows.emplace_back(time_of(record, span));
    row["goodput"] = to_megabytes(sum_of(span.goodputs));
    row["share"] = sum_of(span.goodputs) / sum_of(span.fair_rates);
    row["p50"] = latencies.quantile(0.5);
    row["p99"] = latencies.quantile(0.99);
    row["bystander_max"] = bystanders.samples_in(span.period).quantile(1);
    row["up_use"] = total[kUplinkBytes] / total[kUplinkCapacity];
    add_sites(record, sample, row);
    row["up_drop%"] = total[kDroppedAtUplink] * percent;
    row["down_drop%"] = total[kDroppedAtDownlink] * percent;
    row["control%"] = total[kControlBytes] * percent;
    row["repair%"] = total[kRepairBytes] * percent;
    row["duplicate%"] = total[kDuplicateBytes] * percent;
    row["stalls"] = std::llround(total[kStalledRelays]);
    row["requests"] = std::llround(total[kRepairRequests]);
    row["handshakes"] = std::llround(total[kHandshakes] / 2);
    row["cores"] = total[kCpuSeconds] / to_seconds(span.period.length());
    row["churn"] = plan_moved(record, sample);
  }
  return rows;
}

std::vector<Figures> trace_site(const Record& record, std::size_t site) {
  const scoring::Run run = run_of(record);
  std::vector<Figures> rows;
  for (std::size_t sample = 1; sample < record.sample_times.size(); ++sample) {
    const Span span{record, run, sample - 1, sample};
    rows.push_back(describe_site(record, site, span, time_of(record, span)));
  }
  return rows;
}

std::vector<Figures> compare_sites(const Record& record) {
  const scoring::Run run = run_of(record);
  const Span span{record, run, record.sample_at(record.scenario.warmup), record.sample_times.size() - 1};
  std::vector<Figures> rows;
  for (std::size_t site = 0; site < record.sites.size(); ++site) {
    const Figures name{{"site", site}, {"region", record.scenario.sites[site].region}};
    rows.push_back(describe_site(record, site, span, name));
  }
  return rows;
}

}  // namespace tallyrun::sim::flow
