#include "lab/judge/samples.h"
#include "lab/judge/scores.h"

namespace tallyrun::lab {

void score_latency(const Fates& fates, Report& report) {
  const scenario::Scenario& scenario = fates.scenario();
  Samples from_saved, from_due;
  for (std::size_t origin = 0; origin < fates.sites(); ++origin) {
    Samples own;
    for (const Fate& fate : fates.of(origin)) {
      if (scenario.scores(fate.saved_at())) own.add(milliseconds_between(fate.saved_at(), fate.delivered));
      if (scenario.scores(fate.offer->due)) {
        from_due.add(milliseconds_between(fate.offer->due, fate.saved() ? fate.delivered : kNotYet));
      }
    }
    report.sites[origin].p99_ms = own.quantile(0.99);
    report.worst_origin_p99_ms = std::max(report.worst_origin_p99_ms, own.quantile(0.99));
    from_saved.add(own);
  }
  // A system that saves nothing must not look fast.
  if (report.saved == 0 && report.optimum_mb_s > 0) from_saved.add(kInfinite);
  report.p50_ms = from_saved.quantile(0.5);
  report.p99_ms = from_saved.quantile(0.99);
  report.max_ms = from_saved.quantile(1);
  report.submit_p99_ms = from_due.quantile(0.99);
  for (int step = 0; step <= 1000; ++step)
    report.latency_quantiles_ms.push_back(from_saved.quantile(step / 1e3));
}

}  // namespace tallyrun::lab
