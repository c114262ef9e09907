#include "lab/judge/scores.h"
#include "lab/scoring/phases.h"
#include "lab/scoring/series.h"

namespace tallyrun::lab {

void add_curves(const scoring::Run& run, Report& report) {
  using scoring::Batch;
  constexpr double kMegabyte = 1e6;
  const scoring::Series offered = bytes_by(run, &Batch::due), saved = bytes_by(run, &Batch::saved),
                        delivered = bytes_by(run, &Batch::delivered), latencies = latencies_of(run);
  const std::vector<scoring::Phase> phases = phases_of(run, {0s, run.scored().end});
  for (Duration begin{}; begin < std::max(delivered.end() + 1ns, run.scored().end); begin += 1s) {
    const scoring::Period second{begin, begin + 1s};
    const auto phase = std::ranges::find_if(phases, [&](const auto& it) { return it.contains(begin); });
    scoring::Samples samples = latencies.samples_in(second);
    report.seconds.push_back(
        {.offered_mb_s = offered.sum_in(second) / kMegabyte,
         .saved_mb_s = saved.sum_in(second) / kMegabyte,
         .goodput_mb_s = delivered.sum_in(second) / kMegabyte,
         .optimum_mb_s = phase == phases.end() ? 0 : plan::optimum(phase->sites) / Rate::megabytes(1),
         .p50_ms = samples.quantile(0.5),
         .p99_ms = samples.quantile(0.99)});
  }

  scoring::Samples scored = latencies.samples_in(run.scored());
  if (report.saved == 0) scored.add(report.max_ms);
  scored.sort();
  for (int step = 0; step <= 1000; ++step) report.latency_quantiles_ms.push_back(scored.quantile(step / 1e3));
}

}  // namespace tallyrun::lab
