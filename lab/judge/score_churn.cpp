#include "lab/judge/scores.h"
#include "lab/scoring/phases.h"

namespace tallyrun::lab {
namespace {

// Each origin's plan counts by the goodput that the lab measured for it, not by the rate that it claims.
double churn_in(const History& history, scoring::Period period, const Report& report) {
  std::map<std::int64_t, double> by_second;
  for (std::size_t site = 0; site < history.sites.size(); ++site) {
    for (const PlanMove& move : history.sites[site].plan_moves) {
      if (move.since < period.begin || move.at > period.end) continue;
      by_second[move.at / 1s] += move.moved * report.origins[site].goodput_mb_s;
    }
  }
  double most = 0;
  for (const auto& second : by_second) most = std::max(most, second.second);
  return most > 0 ? most / report.goodput_mb_s : 0;
}

}  // namespace

void score_churn(const History& history, Report& report) {
  for (const scoring::Period period : scoring::churn_periods(report.scenario)) {
    report.plan_churn = std::max(report.plan_churn, churn_in(history, period, report));
  }
}

}  // namespace tallyrun::lab
