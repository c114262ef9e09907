// The scores of scenarios/SCORING.md that follow from what became of each batch. The lab and the flow
// simulator both get them here.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/scoring/run.h"

namespace tallyrun::scoring {

// One origin, over the scored period.
struct OriginScore {
  double offered_mb_s = 0, fair_mb_s = 0, goodput_mb_s = 0;
  double p99_ms = 0;
  std::uint64_t saved = 0, refused = 0;
};

// A score that does not apply to a run has no value.
struct Scores {
  double optimum_mb_s = 0, goodput_mb_s = 0, share_of_optimum = 0, worst_origin_share = 0;
  double p50_ms = 0, p99_ms = 0, max_ms = 0, worst_origin_p99_ms = 0, submit_p99_ms = 0;
  double bystander_p99_ms = 0, bystander_max_ms = 0;
  std::optional<double> catch_up_s, recovery_s, ramp_s, resume_s;
  std::optional<double> saved_share, worst_origin_saved_share;
  std::optional<double> worst_window_p99_ms, worst_window_share, bystander_share, saved_size_ratio;
  std::uint64_t saved = 0, refused = 0;

  std::vector<OriginScore> origins;
  std::vector<double> event_settled_s;  // for each event, its own catch_up_s or recovery_s
};

Scores score(const Run& run);

// Under the keys of SCORING.md.
nlohmann::ordered_json keys_of(const Scores& scores);

}  // namespace tallyrun::scoring
