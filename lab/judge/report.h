// The result of a run. scenarios/SCORING.md defines the scores; the rest explains them.
#pragma once

#include <limits>
#include <map>
#include <optional>

#include "lab/history/history.h"
#include "scenario/scenario.h"

namespace tallyrun::lab {

// The latency of a batch that never arrived, or the time until something that never happened.
inline constexpr double kInfinite = std::numeric_limits<double>::infinity();

struct Violations {
  std::map<std::string, std::uint64_t> by_kind;
  std::vector<std::string> examples;  // the first few of each kind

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

// One site, over the scored period.
struct SiteScore {
  double offered_mb_s = 0, fair_mb_s = 0, goodput_mb_s = 0;
  double p99_ms = 0;
  std::uint64_t saved = 0, refused = 0;
  double uplink_use = 0, downlink_use = 0;  // as parts of the true rates
  double peak_rss_mb = 0, cores = 0;
};

struct Report {
  scenario::Scenario scenario;  // as it was played; its times count from the start of the warm-up
  Setup setup;

  double optimum_mb_s = 0, goodput_mb_s = 0, share_of_optimum = 0, worst_origin_share = 0;
  double p50_ms = 0, p99_ms = 0, max_ms = 0, worst_origin_p99_ms = 0, submit_p99_ms = 0;
  double bystander_p99_ms = 0, bystander_max_ms = 0;
  double catch_up_s = 0, recovery_s = 0, plan_churn = 0;
  std::uint64_t saved = 0, refused = 0, lost_with_disk = 0;
  Violations violations;
  double wire_expansion = 0, peak_rss_mb = 0, node_cores = 0;
  bool lab_valid = true;

  Punctuality emulator, clients;
  // Batches whose receipt and first delivery came too close together for the lab to tell their order.
  std::uint64_t order_undecided = 0;
  // Not a score: recovery_s without the batches saved within two round trips of the next change.
  double recovery_apart_s = 0;
  std::size_t disks_watched = 0;  // only at these sites could a missing sync be seen
  double clock_error_ms = 0;

  std::vector<Second> seconds;
  std::vector<SiteScore> sites;
  std::vector<double> latency_quantiles_ms;  // 1,001 values: the least, each thousandth, the largest
  std::vector<double> event_settled_s;       // for each event, its own catch_up_s or recovery_s
  std::string notes;                         // History::notes
};

}  // namespace tallyrun::lab
