#include "lab/judge/scores.h"
#include "lab/judge/timeline.h"

namespace tallyrun::lab {
namespace {

constexpr Duration kWindow = 2s;
constexpr double kShareRequired = 0.85;

// Infinite if even the last window fails.
double recovery_s(const Timeline& timeline, const Phase& phase, Duration round_trip) {
  const Duration last = phase.end - kWindow;
  for (Duration begin = last; begin >= phase.begin; begin -= Timeline::kStep) {
    Timeline::Totals window = timeline.in({begin, begin + kWindow});
    const bool good = window.delivered_bytes >= kShareRequired * phase.optimum.bytes_in(kWindow) &&
                      window.latencies_ms.quantile(0.99) < to_seconds(2 * round_trip) * 1e3;
    if (!good) return begin == last ? kInfinite : to_seconds(begin + Timeline::kStep - phase.begin);
  }
  return 0;
}

// Each origin's plan counts by the goodput that the lab measured for it, not by the rate that it claims.
double churn_in(const Fates& fates, Period period, const Report& report) {
  std::map<std::int64_t, double> by_second;
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    for (const PlanMove& move : fates.history().sites[site].plan_moves) {
      if (move.since < period.begin || move.at > period.end) continue;
      by_second[move.at / 1s] += move.moved * report.sites[site].goodput_mb_s;
    }
  }
  double most = 0;
  for (const auto& second : by_second) most = std::max(most, second.second);
  return most > 0 ? most / report.goodput_mb_s : 0;
}

}  // namespace

void score_changes(const Fates& fates, std::span<const Phase> phases, Report& report) {
  const scenario::Scenario& scenario = fates.scenario();
  const Timeline timeline{fates};
  for (const Phase& phase : phases) {
    if (!scenario.scores(phase.begin)) continue;
    for (std::size_t index = 0; index < scenario.events.size(); ++index) {
      const scenario::Event& event = scenario.events[index];
      if (event.is_fault() || (event.begin != phase.begin && event.end != phase.begin)) continue;
      double& settled = report.event_settled_s[index];
      settled = std::max(settled, recovery_s(timeline, phase, scenario.round_trip_max()));
      report.recovery_s = std::max(report.recovery_s, settled);

      Phase shortened = phase;
      if (phase.end < scenario.load_end()) shortened.end -= 2 * scenario.round_trip_max();
      report.recovery_apart_s =
          std::max(report.recovery_apart_s, recovery_s(timeline, shortened, scenario.round_trip_max()));
    }
  }
  for (const Period period : churn_periods(scenario)) {
    report.plan_churn = std::max(report.plan_churn, churn_in(fates, period, report));
  }
}

}  // namespace tallyrun::lab
