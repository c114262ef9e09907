#include "lab/judge/scores.h"
#include "lab/judge/timeline.h"

namespace tallyrun::lab {
namespace {

constexpr double kMegabyte = 1e6;

void score_origin(const Fates& fates, std::span<const Phase> phases, std::size_t origin, SiteScore& score) {
  const scenario::Scenario& scenario = fates.scenario();
  const double per_byte = 1 / (kMegabyte * to_seconds(scenario.measure));
  for (const Fate& fate : fates.of(origin)) {
    if (scenario.scores(fate.delivered)) score.goodput_mb_s += fate.offer->bytes * per_byte;
    if (scenario.scores(fate.saved_at())) ++score.saved;
    if (!scenario.scores(fate.offer->due)) continue;
    score.offered_mb_s += fate.offer->bytes * per_byte;
    if (fate.offer->outcome == Outcome::kRefused) ++score.refused;
  }
  for (const Phase& phase : phases) {
    if (scenario.scores(phase.begin))
      score.fair_mb_s += phase.fair_rates[origin].bytes_in(phase.length()) * per_byte;
  }
}

std::vector<Second> seconds_of(const Fates& fates, std::span<const Phase> phases) {
  const Timeline timeline{fates};
  std::vector<Second> seconds;
  for (Duration begin{}; begin < std::max(timeline.end(), fates.scenario().load_end()); begin += 1s) {
    Timeline::Totals totals = timeline.in({begin, begin + 1s});
    const auto phase = std::find_if(phases.begin(), phases.end(), [&](auto& p) { return p.contains(begin); });
    seconds.push_back(
        {.offered_mb_s = totals.offered_bytes / kMegabyte,
         .saved_mb_s = totals.saved_bytes / kMegabyte,
         .goodput_mb_s = totals.delivered_bytes / kMegabyte,
         .optimum_mb_s = phase == phases.end() ? 0 : phase->optimum.bytes_per_second / kMegabyte,
         .p50_ms = totals.latencies_ms.quantile(0.5),
         .p99_ms = totals.latencies_ms.quantile(0.99)});
  }
  return seconds;
}

}  // namespace

void score_throughput(const Fates& fates, std::span<const Phase> phases, Report& report) {
  Samples shares;
  for (std::size_t origin = 0; origin < fates.sites(); ++origin) {
    SiteScore& score = report.sites[origin];
    score_origin(fates, phases, origin, score);
    report.optimum_mb_s += score.fair_mb_s;
    report.goodput_mb_s += score.goodput_mb_s;
    report.saved += score.saved;
    report.refused += score.refused;
    if (score.fair_mb_s > 0) shares.add(score.goodput_mb_s / score.fair_mb_s);
  }
  report.share_of_optimum = report.optimum_mb_s > 0 ? report.goodput_mb_s / report.optimum_mb_s : 0;
  report.worst_origin_share = shares.quantile(0);
  report.seconds = seconds_of(fates, phases);
}

}  // namespace tallyrun::lab
