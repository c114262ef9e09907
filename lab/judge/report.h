// The result of a run. scenarios/SCORING.md defines the scores; the rest explains them.
#pragma once

#include <map>
#include <optional>

#include "lab/history/history.h"
#include "lab/scoring/scores.h"

namespace tallyrun::lab {

using scoring::kInfinite;

struct Violations {
  std::map<std::string, std::uint64_t> by_kind;
  std::vector<std::string> examples;  // the first few of each kind

  void add(const std::string& kind, const std::string& example) {
    constexpr std::uint64_t kExamplesOfEachKind = 3;
    if (++by_kind[kind] <= kExamplesOfEachKind) examples.push_back(kind + ": " + example);
  }
  std::uint64_t count() const {
    std::uint64_t sum = 0;
    for (const auto& kind : by_kind) sum += kind.second;
    return sum;
  }
};

// One second of the run, from the start of the warm-up to the last delivery.
struct Second {
  double offered_mb_s = 0, saved_mb_s = 0, goodput_mb_s = 0, optimum_mb_s = 0;
  double p50_ms = 0, p99_ms = 0;  // of the batches saved in it; 0 if there were none
};

// What one site used in the scored period.
struct SiteCosts {
  double uplink_use = 0, downlink_use = 0;  // as parts of the true rates
  double peak_rss_mb = 0, cores = 0;
};

struct Report : scoring::Scores {
  scenario::Scenario scenario;  // as it was played; its times count from the start of the warm-up
  Setup setup;

  double tentative_p99_ms = NAN, certificate_p99_ms = NAN;  // unless they were asked for
  std::uint64_t certificates_checked = 0;
  double plan_churn = 0;
  std::uint64_t lost_with_disk = 0, moved_with_disk = 0;
  Violations violations;
  // NaN if nobody measured them.
  double wire_expansion = 0, peak_rss_mb = 0, node_cores = 0, all_nodes_cores = 0, core_s_per_gb = 0;
  double disk_peak_mb = NAN, site_disk_peak_mb = NAN, site_disk_last_mb = NAN;
  Yardstick yardstick;
  bool lab_valid = true;

  Punctuality emulator, clients;
  // Batches whose receipt and first delivery came too close together for the lab to tell their order.
  std::uint64_t order_undecided = 0;
  std::size_t disks_watched = 0;  // only at these sites could a missing sync be seen
  double clock_error_ms = 0;

  std::vector<Second> seconds;
  std::vector<SiteCosts> sites;
  std::vector<double> latency_quantiles_ms;  // 1,001 values: the least, each thousandth, the largest
  std::string notes;                         // History::notes
};

}  // namespace tallyrun::lab
