#include <cmath>

#include "lab/judge/scores.h"
#include "lab/scoring/phases.h"

namespace tallyrun::lab {
namespace {

// A running total between two of its samples.
template <typename Total>
double total_at(std::span<const Usage> usage, Total Usage::*total, Duration time) {
  const auto after = std::find_if(usage.begin(), usage.end(), [&](const Usage& u) { return u.at >= time; });
  if (after == usage.end()) return static_cast<double>(usage.back().*total);
  if (after == usage.begin()) return static_cast<double>(usage.front().*total);
  const Usage& before = *std::prev(after);
  return std::lerp(static_cast<double>(before.*total), static_cast<double>((*after).*total),
                   ratio(time - before.at, after->at - before.at));
}

void score_disks(const History& history, Report& report) {
  std::vector<double> sums_mb;  // by second
  for (const SiteHistory& site : history.sites) {
    sums_mb.resize(std::max(sums_mb.size(), site.disk_bytes.size()));
    for (std::size_t second = 0; second < site.disk_bytes.size(); ++second) {
      const double own_mb = static_cast<double>(site.disk_bytes[second]) / 1e6;
      report.site_disk_peak_mb = std::fmax(report.site_disk_peak_mb, own_mb);
      report.disk_peak_mb = std::fmax(report.disk_peak_mb, sums_mb[second] += own_mb);
    }
    if (site.disk_bytes.empty()) continue;
    report.site_disk_last_mb =
        std::fmax(report.site_disk_last_mb, static_cast<double>(site.disk_bytes.back()) / 1e6);
  }
}

}  // namespace

void score_costs(const History& history, const scoring::Run& run, Report& report) {
  const scenario::Scenario& scenario = run.scenario;
  const std::vector<scoring::Phase> phases = phases_of(run, run.scored());
  double wire_bytes = 0;
  for (std::size_t site = 0; site < run.sites(); ++site) {
    const std::span<const Usage> usage = history.sites[site].usage;
    if (usage.empty()) continue;
    const auto scored = [&](auto total) {
      return total_at(usage, total, scenario.load_end()) - total_at(usage, total, scenario.warmup);
    };
    double uplink_room = 0, downlink_room = 0;
    for (const scoring::Phase& phase : phases) {
      uplink_room += phase.sites[site].uplink.bytes_in(phase.length());
      downlink_room += phase.sites[site].downlink.bytes_in(phase.length());
    }
    SiteCosts& score = report.sites[site];
    score.uplink_use = scored(&Usage::uplink_bytes) / uplink_room;
    score.downlink_use = scored(&Usage::downlink_bytes) / downlink_room;
    score.cores = scored(&Usage::cpu_seconds) / to_seconds(scenario.measure);
    score.peak_rss_mb = static_cast<double>(usage.back().rss_peak) / 1e6;
    report.node_cores = std::max(report.node_cores, score.cores);
    report.all_nodes_cores += score.cores;
    report.peak_rss_mb = std::max(report.peak_rss_mb, score.peak_rss_mb);
    wire_bytes += scored(&Usage::uplink_bytes);
  }
  const double goodput_bytes = Rate::megabytes(report.goodput_mb_s).bytes_in(scenario.measure);
  const double received_bytes = static_cast<double>(run.sites() - 1) * goodput_bytes;
  report.wire_expansion = wire_bytes / received_bytes;
  report.yardstick = history.yardstick;

  // What nobody measured, as on other machines, must not pass for a cost of nothing.
  if (wire_bytes == 0) report.wire_expansion = NAN;
  if (report.peak_rss_mb == 0) report.peak_rss_mb = report.node_cores = report.all_nodes_cores = NAN;
  report.core_s_per_gb = report.all_nodes_cores * to_seconds(scenario.measure) / (received_bytes / 1e9);
  score_disks(history, report);
}

}  // namespace tallyrun::lab
