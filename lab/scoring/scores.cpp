#include "lab/scoring/scores.h"

#include <nlohmann/json.hpp>

#include "lab/scoring/bystanders.h"
#include "lab/scoring/phases.h"
#include "lab/scoring/resumption.h"
#include "lab/scoring/windows.h"

namespace tallyrun::scoring {
namespace {

// With fewer batches than this, an origin's mean size is mostly chance.
constexpr std::uint64_t kSavedForSizeRatio = 50;

double megabytes(Rate rate) { return rate / Rate::megabytes(1); }

void count_batches(const Run& run, std::size_t origin, Scores& scores) {
  OriginScore& own = scores.origins[origin];
  const std::span<const Batch> offered = run.due_in(origin, run.scored());
  double offered_bytes = 0, saved_bytes = 0;
  for (const Batch& batch : offered) {
    offered_bytes += batch.bytes;
    own.refused += batch.refused ? 1 : 0;
  }
  for (const Batch& batch : run.of(origin)) {
    if (!run.scored().contains(batch.saved)) continue;
    saved_bytes += batch.bytes;
    ++own.saved;
  }
  own.offered_mb_s = megabytes(Rate::of(offered_bytes, run.scored().length()));
  scores.saved += own.saved;
  scores.refused += own.refused;
  if (own.saved < kSavedForSizeRatio || offered.empty()) return;
  const double saved_size = saved_bytes / static_cast<double>(own.saved);
  const double offered_size = offered_bytes / static_cast<double>(offered.size());
  scores.saved_size_ratio = std::min(scores.saved_size_ratio.value_or(kInfinite), saved_size / offered_size);
}

void score_throughput(const Run& run, Scores& scores) {
  const std::vector<Rate> fair_rates = fair_rates_in(run, run.scored());
  const std::vector<Rate> goodputs = goodputs_in(run, run.scored());
  Samples shares;
  for (std::size_t origin = 0; origin < run.sites(); ++origin) {
    count_batches(run, origin, scores);
    OriginScore& own = scores.origins[origin];
    scores.optimum_mb_s += own.fair_mb_s = megabytes(fair_rates[origin]);
    scores.goodput_mb_s += own.goodput_mb_s = megabytes(goodputs[origin]);
    if (own.fair_mb_s > 0) shares.add(own.goodput_mb_s / own.fair_mb_s);
  }
  scores.share_of_optimum = scores.optimum_mb_s > 0 ? scores.goodput_mb_s / scores.optimum_mb_s : 0;
  scores.worst_origin_share = shares.quantile(0);
}

void score_saving(const Run& run, Scores& scores) {
  double all_due = 0, all_saved = 0;
  for (std::size_t origin = 0; origin < run.sites(); ++origin) {
    double due = 0, saved = 0;
    for (const Batch& batch : run.due_in(origin, run.scored())) {
      due += batch.bytes;
      if (batch.saved != kForever) saved += batch.bytes;
    }
    if (due == 0) continue;
    scores.worst_origin_saved_share = std::min(scores.worst_origin_saved_share.value_or(1), saved / due);
    all_due += due;
    all_saved += saved;
  }
  if (all_due > 0) scores.saved_share = all_saved / all_due;
  scores.resume_s = resume_s(run);
}

// A system that saves nothing must not look fast.
bool saved_nothing(const Scores& scores) { return scores.saved == 0 && scores.optimum_mb_s > 0; }

void score_latency(const Run& run, Scores& scores) {
  Samples from_saved, from_due;
  for (std::size_t origin = 0; origin < run.sites(); ++origin) {
    Samples own;
    for (const Batch& batch : run.of(origin)) {
      if (run.scored().contains(batch.due)) {
        from_due.add(milliseconds_between(batch.due, batch.saved == kForever ? kForever : batch.delivered));
      }
      if (!run.scored().contains(batch.saved)) continue;
      own.add(batch.latency_ms());
      from_saved.add(batch.latency_ms());
    }
    scores.origins[origin].p99_ms = own.quantile(0.99);
    scores.worst_origin_p99_ms = std::max(scores.worst_origin_p99_ms, scores.origins[origin].p99_ms);
  }
  if (saved_nothing(scores)) from_saved.add(kInfinite);
  scores.p50_ms = from_saved.quantile(0.5);
  scores.p99_ms = from_saved.quantile(0.99);
  scores.max_ms = from_saved.quantile(1);
  scores.submit_p99_ms = from_due.quantile(0.99);
}

void score_faults(const Run& run, Scores& scores) {
  const Bystanders bystanders{run};
  for (std::size_t event = 0; event < run.events.size(); ++event) {
    if (!run.scenario.events[event].is_fault()) continue;
    scores.event_settled_s[event] = bystanders.catch_up_s(event);
    scores.catch_up_s = std::max(scores.catch_up_s.value_or(0), bystanders.catch_up_s(event));
  }
  const Series latencies =
      saved_nothing(scores) ? Series{{{run.scored().begin, kInfinite}}} : bystanders.latencies();
  Samples scored = latencies.samples_in(run.scored());
  scores.bystander_p99_ms = scored.quantile(0.99);
  scores.bystander_max_ms = scored.quantile(1);
  scores.worst_window_p99_ms = worst_window_p99_ms(latencies, run.scored());
  scores.bystander_share = bystanders.least_share();
}

void score_changes(const Run& run, Scores& scores) {
  const Windows windows{run};
  for (std::size_t index = 0; index < run.events.size(); ++index) {
    const scenario::Event& event = run.scenario.events[index];
    if (event.is_fault()) continue;
    const std::optional<double> longer =
        std::max(windows.recovery_s(event.begin), windows.recovery_s(event.end));
    scores.event_settled_s[index] = longer.value_or(0);
    scores.recovery_s = std::max(scores.recovery_s, longer);
  }
  scores.ramp_s = windows.ramp_s();
  if (std::ranges::none_of(run.scenario.events, &scenario::Event::is_fault))
    scores.worst_window_share = windows.least_share();
}

}  // namespace

Scores score(const Run& run) {
  Scores scores;
  scores.origins.resize(run.sites());
  scores.event_settled_s.resize(run.events.size());
  score_throughput(run, scores);
  score_saving(run, scores);
  score_latency(run, scores);
  score_faults(run, scores);
  score_changes(run, scores);
  return scores;
}

nlohmann::ordered_json keys_of(const Scores& scores) {
  const std::pair<const char*, std::optional<double>> figures[] = {
      {"optimum_mb_s", scores.optimum_mb_s},
      {"goodput_mb_s", scores.goodput_mb_s},
      {"share_of_optimum", scores.share_of_optimum},
      {"worst_origin_share", scores.worst_origin_share},
      {"p50_ms", scores.p50_ms},
      {"p99_ms", scores.p99_ms},
      {"max_ms", scores.max_ms},
      {"worst_origin_p99_ms", scores.worst_origin_p99_ms},
      {"submit_p99_ms", scores.submit_p99_ms},
      {"bystander_p99_ms", scores.bystander_p99_ms},
      {"bystander_max_ms", scores.bystander_max_ms},
      {"catch_up_s", scores.catch_up_s},
      {"recovery_s", scores.recovery_s},
      {"worst_window_p99_ms", scores.worst_window_p99_ms},
      {"worst_window_share", scores.worst_window_share},
      {"ramp_s", scores.ramp_s},
      {"bystander_share", scores.bystander_share},
      {"saved_size_ratio", scores.saved_size_ratio},
      {"resume_s", scores.resume_s},
      {"saved_share", scores.saved_share},
      {"worst_origin_saved_share", scores.worst_origin_saved_share},
  };
  nlohmann::ordered_json json;
  for (const auto& [key, value] : figures) {
    if (value) json[key] = *value;
  }
  json["saved"] = scores.saved;
  json["refused"] = scores.refused;
  return json;
}

}  // namespace tallyrun::scoring
