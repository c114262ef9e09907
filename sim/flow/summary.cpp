#include "sim/flow/summary.h"

#include <fmt/format.h>

#include "sim/flow/table.h"

namespace tallyrun::sim::flow {
namespace {

constexpr double kShareMin = 0.9;
constexpr double kOriginShareMin = 0.85;
constexpr double kSizeRatioMin = 0.9;
constexpr double kCollapsedShare = 0.5;
constexpr double kPromisedLossMax = 0.01;

constexpr std::pair<const char*, const char*> kColumns[] = {{"seed", "seed"},
                                                            {"sites", "sites"},
                                                            {"optimum", "optimum_mb_s"},
                                                            {"share", "share_of_optimum"},
                                                            {"worst", "worst_origin_share"},
                                                            {"size", "saved_size_ratio"},
                                                            {"rtt", "round_trip_ms"},
                                                            {"p50", "p50_ms"},
                                                            {"p99", "p99_ms"},
                                                            {"tentative", "tentative_p99_ms"},
                                                            {"worst_p99", "worst_origin_p99_ms"},
                                                            {"window_p99", "worst_window_p99_ms"},
                                                            {"window_share", "worst_window_share"},
                                                            {"submit", "submit_p99_ms"},
                                                            {"refused", "refused"},
                                                            {"by_share", "bystander_share"},
                                                            {"by_p99", "bystander_p99_ms"},
                                                            {"by_max", "bystander_max_ms"},
                                                            {"catch_up", "catch_up_s"},
                                                            {"recovery", "recovery_s"},
                                                            {"ramp", "ramp_s"},
                                                            {"churn", "plan_churn"},
                                                            {"wire", "wire_expansion"},
                                                            {"memory", "peak_memory_mb"}};

std::vector<std::string_view> misses_of(const scenario::Scenario& scenario, const Figures& figures) {
  std::vector<std::string_view> misses;
  if (figures["violations"] != 0) misses.emplace_back("VIOLATION");
  // Through an outage, the promise is the bystanders'.
  const bool has_outage = std::ranges::any_of(scenario.events, [](const scenario::Event& event) {
    using enum scenario::Action;
    return event.action == kPause || event.action == kKill || event.action == kCut;
  });
  if (figures[has_outage ? "bystander_share" : "share_of_optimum"] <
      (has_outage ? kOriginShareMin : kShareMin))
    misses.emplace_back("share");
  if (!has_outage && figures["worst_origin_share"] < kOriginShareMin) misses.emplace_back("fairness");
  if (figures.value("saved_size_ratio", 1.0) < kSizeRatioMin) misses.emplace_back("size");
  if (figures[has_outage ? "bystander_p99_ms" : "p99_ms"] >= 2 * figures["round_trip_ms"].get<double>())
    misses.emplace_back("latency");
  return misses;
}

double largest_loss(const scenario::Scenario& scenario) {
  double loss = scenario.network.loss;
  for (const scenario::Event& event : scenario.events) loss = std::max(loss, event.loss.value_or(0));
  return loss;
}

Figures row_of(const scenario::Scenario& scenario, const Figures& figures) {
  Figures row{{"scenario", scenario.name}};
  for (const auto& [column, key] : kColumns) row[column] = figures.value(key, Figures{});
  row["buffer"] = scenario.network.buffer / 1ms;
  row["loss%"] = largest_loss(scenario) * 100;
  const std::vector<std::string_view> misses = misses_of(scenario, figures);
  row["misses"] = misses.empty() ? "-" : fmt::format("{}", fmt::join(misses, ","));
  return row;
}

}  // namespace

std::string summarise(std::span<const scenario::Scenario> scenarios, std::span<const Figures> scores) {
  std::vector<Figures> rows;
  std::size_t collapsed = 0, promised = 0, kept = 0;
  for (std::size_t index = 0; index < scores.size(); ++index) {
    rows.push_back(row_of(scenarios[index], scores[index]));
    if (scores[index]["share_of_optimum"] < kCollapsedShare) ++collapsed;
    if (largest_loss(scenarios[index]) > kPromisedLossMax) continue;
    ++promised;
    if (misses_of(scenarios[index], scores[index]).empty()) ++kept;
  }
  return fmt::format(
      "{}{} of {} under half of their optimum\n{} of the {} with at most 1% loss keep the promise\n",
      as_table(rows), collapsed, rows.size(), kept, promised);
}

}  // namespace tallyrun::sim::flow
