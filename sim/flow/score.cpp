#include "sim/flow/score.h"

#include <cmath>

#include "lab/scoring/phases.h"
#include "lab/scoring/scores.h"
#include "sim/flow/stages.h"

namespace tallyrun::sim::flow {
namespace {

using scoring::kForever;

// By origin and then by offer. An origin has its own batches once they are saved.
std::vector<Duration> arrivals_at(const Record& record, std::size_t site) {
  std::vector<Duration> arrivals;
  for (std::size_t origin = 0; origin < record.sites.size(); ++origin) {
    const std::vector<Block>& blocks = record.sites[origin].blocks;
    const std::vector<Duration>& read_at = record.read_at(site, origin);
    const std::size_t first = arrivals.size();
    arrivals.resize(first + record.sites[origin].offers.size(), kForever);
    for (std::size_t index = 0; index < (origin == site ? blocks.size() : read_at.size()); ++index) {
      const Block& block = blocks[index];
      std::ranges::fill(std::span{arrivals}.subspan(first + block.first_offer, block.batches),
                        origin == site ? block.saved_at : read_at[index]);
    }
  }
  return arrivals;
}

void add_batches(const Record& record, std::uint16_t origin, std::vector<scoring::Batch>& batches) {
  const std::size_t first = batches.size();
  for (const scenario::Offer& offer : record.sites[origin].offers) {
    batches.push_back({.due = offer.due,
                       .bytes = static_cast<std::uint32_t>(offer.bytes()),
                       .origin = origin,
                       .refused = true});
  }
  const std::vector<Block>& blocks = record.sites[origin].blocks;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    Duration delivered = blocks[index].saved_at;
    for (std::size_t site = 0; site < record.sites.size(); ++site) {
      const std::vector<Duration>& read_at = record.read_at(site, origin);
      if (site != origin) delivered = std::max(delivered, index < read_at.size() ? read_at[index] : kForever);
    }
    for (scoring::Batch& batch :
         std::span{batches}.subspan(first + blocks[index].first_offer, blocks[index].batches)) {
      batch.saved = blocks[index].saved_at;
      batch.delivered = delivered;
      batch.refused = false;
    }
  }
}

void name_worst_origins(const std::vector<scoring::OriginScore>& origins, Figures& figures) {
  const auto share = [](const scoring::OriginScore& it) {
    return it.fair_mb_s > 0 ? it.goodput_mb_s / it.fair_mb_s : scoring::kInfinite;
  };
  figures["worst_share_origin"] = std::ranges::min_element(origins, {}, share) - origins.begin();
  figures["worst_p99_origin"] =
      std::ranges::max_element(origins, {}, &scoring::OriginScore::p99_ms) - origins.begin();
}

double plan_churn(const Record& record) {
  double churn = 0;
  for (const scoring::Period period : scoring::churn_periods(record.scenario)) {
    for (std::size_t sample = record.sample_at(period.begin) + 1; sample <= record.sample_at(period.end);
         ++sample) {
      churn = std::max(churn, plan_moved(record, sample));
    }
  }
  return churn;
}

std::size_t count_violations(const Record& record, const scoring::Run& run) {
  std::size_t count = std::ranges::count_if(
      run.batches, [](const scoring::Batch& it) { return !it.refused && it.delivered == kForever; });
  for (const SiteRecord& site : record.sites) count += std::llround(site.at_end[kWrongBlocks]);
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
  const double seconds = to_seconds(record.scenario.measure);
  figures["cores"] = total[kCpuSeconds] / seconds;
  figures["turns_per_s"] = total[kTurns] / seconds / static_cast<double>(record.sites.size());
  figures["worst_control_share"] = control_share;
  figures["mean_packet_bytes"] = total[kUplinkBytes] / total[kUplinkPackets];
}

// What a subscriber of the streams would have had beside the order.
Figures streams_beside_order(Record record) {
  record.reads_order = false;
  const Figures all = keys_of(scoring::score(run_of(record)));
  Figures figures;
  for (const char* key : {"p50_ms", "p99_ms", "bystander_p99_ms", "bystander_max_ms", "bystander_share"}) {
    if (all.contains(key)) figures[key] = all[key];
  }
  return figures;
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

Figures score(const Record& record) {
  const scoring::Run run = run_of(record);
  const scoring::Scores scores = scoring::score(run);
  const scoring::Period scored = run.scored();
  const std::size_t first = record.sample_at(scored.begin);
  const std::size_t last = record.sample_at(scored.end);
  const Tally total = record.total(first, last);

  Figures figures{
      {"scenario", record.scenario.name}, {"seed", record.scenario.seed}, {"sites", record.sites.size()}};
  figures["round_trip_ms"] = to_milliseconds(record.scenario.round_trip_max());
  figures.update(keys_of(scores));
  if (record.reads_order) figures["streams"] = streams_beside_order(record);
  figures["tentative_p99_ms"] = tentative_p99_ms(record);
  figures["instant_votes_p99_ms"] = instant_votes_p99_ms(record);
  figures["distance_p99_ms"] = distance_p99_ms(record);
  name_worst_origins(scores.origins, figures);
  figures["plan_churn"] = plan_churn(record);
  figures["violations"] = count_violations(record, run);
  add_costs(record, first, last, figures);
  figures["repair_requests"] = std::llround(total[kRepairRequests]);
  figures["stalled_relays"] = std::llround(total[kStalledRelays]);
  figures["uplink_percent"] = uplink_account(total);
  figures["setback_percent"] = setbacks(total);
  return figures;
}

scoring::Run run_of(const Record& record) {
  scoring::Run run{.scenario = record.scenario,
                   .arrivals = std::bind_front(arrivals_at, std::cref(record)),
                   .is_ordered = record.reads_order};
  for (std::size_t origin = 0; origin < record.sites.size(); ++origin)
    add_batches(record, static_cast<std::uint16_t>(origin), run.batches);
  for (const scenario::Event& event : record.scenario.events) run.events.push_back({event.begin, event.end});
  return run;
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
