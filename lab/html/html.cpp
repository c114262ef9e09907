#include "lab/html/html.h"

#include <fmt/format.h>

#include "lab/html/chart.h"
#include "lab/html/plots.h"
#include "lab/html/style.h"

namespace tallyrun::lab {
namespace {

using html::escape;
using html::figure;
using Rows = std::vector<std::pair<std::string, std::string>>;

std::string percent(double part) { return fmt::format("{:.1f}%", 100 * part); }
std::string milliseconds(double value) { return figure(value) + " ms"; }

std::string badge(bool good, const std::string& text) {
  return fmt::format(R"(<span class="badge {}">{}</span>)", good ? "good" : "bad", text);
}

std::string heading(const Report& report) {
  const std::uint64_t violations = report.violations.count();
  const std::string verdict = violations == 0
                                  ? "No violations"
                                  : fmt::format("{} violation{}", violations, violations > 1 ? "s" : "");
  return fmt::format(
      "<header><div><h1>{}</h1><p>{} on {} sites · largest round trip {:g} ms · {:g} s scored · seed "
      "{}</p></div><div>{}{}</div></header>",
      escape(report.scenario.name), escape(report.setup.system), report.sites.size(),
      ratio(report.scenario.round_trip_max(), 1ms), to_seconds(report.scenario.measure), report.scenario.seed,
      badge(violations == 0, verdict),
      report.lab_valid ? "" : badge(false, "The lab ran late: timings are not valid"));
}

std::string scores(const Report& report) {
  const auto score = [](const char* name, const std::string& value, const std::string& detail) {
    return fmt::format("<div>{}<b>{}</b><small>{}</small></div>", name, value, detail);
  };
  return R"(<div class="scores">)" +
         score("Share of the optimum", percent(report.share_of_optimum),
               fmt::format("{} of {} MB/s", figure(report.goodput_mb_s), figure(report.optimum_mb_s))) +
         score("Worst origin", percent(report.worst_origin_share), "of its fair rate") +
         score("p99 to the last site", milliseconds(report.p99_ms),
               "two round trips are " + milliseconds(html::latency_limit_ms(report))) +
         score("Batches saved", std::to_string(report.saved), fmt::format("{} refused", report.refused)) +
         score("Wire expansion", figure(report.wire_expansion), "bytes sent per byte read") + "</div>";
}

// Nothing without rows.
std::string table(const char* title, const char* width, const Rows& rows) {
  std::string body;
  for (const auto& [name, value] : rows)
    body += fmt::format("<tr><th>{}</th><td>{}</td></tr>\n", escape(name), escape(value));
  if (rows.empty()) return {};
  return fmt::format(R"(<section class="{}"><h2>{}</h2><table>{}</table></section>)", width, title, body);
}

Rows violations(const Report& report) {
  Rows rows;
  for (const auto& [kind, count] : report.violations.by_kind) rows.emplace_back(kind, std::to_string(count));
  for (const std::string& example : report.violations.examples) rows.emplace_back("for example", example);
  return rows;
}

Rows events(const Report& report) {
  Rows rows;
  for (const scenario::Event& event : report.scenario.events) {
    const double settled = report.event_settled_s.at(rows.size());
    const char* outcome = event.is_fault() ? "caught up" : "recovered";
    rows.emplace_back(
        fmt::format("{:g} to {:g} s", to_seconds(event.begin - report.scenario.warmup),
                    to_seconds(event.end - report.scenario.warmup)),
        html::name_of(event) + (settled == kInfinite ? fmt::format(": never {}", outcome)
                                                     : fmt::format(": {} in {:.1f} s", outcome, settled)));
  }
  return rows;
}

Rows latencies(const Report& report) {
  return {{"p50", milliseconds(report.p50_ms)},
          {"p99", milliseconds(report.p99_ms)},
          {"Largest", milliseconds(report.max_ms)},
          {"p99 of the worst origin", milliseconds(report.worst_origin_p99_ms)},
          {"p99 from the offer; a refusal is infinite", milliseconds(report.submit_p99_ms)},
          {"Bystanders' p99", milliseconds(report.bystander_p99_ms)},
          {"Bystanders' largest", milliseconds(report.bystander_max_ms)}};
}

Rows costs(const Report& report) {
  return {
      {"Memory of the largest node", figure(report.peak_rss_mb) + " MB"},
      {"CPU of the busiest node", figure(report.node_cores) + " cores"},
      {"Plan churn", fmt::format("{:.3f}", report.plan_churn)},
      {"Batches lost with a disk", std::to_string(report.lost_with_disk)},
      {"Disks watched for missing syncs", std::to_string(report.disks_watched)},
      {"Emulator late by over 10 ms", fmt::format("{:.2f}% of packets", 100 * report.emulator.late_share())},
      {"Clients late by over 10 ms",
       fmt::format("{:.2f}% of their work", 100 * report.clients.late_share())}};
}

}  // namespace

std::string to_html(const Report& report) {
  const std::string cards =
      table("Violations", "full bad", violations(report)) + html::goodput_over_time(report) +
      html::latency_over_time(report) + html::latency_distribution(report) +
      html::origins_against_fair_rates(report) + html::use_of_uplinks(report) +
      html::use_of_downlinks(report) + table("Events", "full", events(report)) +
      table("Latency", "half", latencies(report)) + table("Costs, and the lab itself", "half", costs(report));
  return fmt::format(R"(<!doctype html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>{} · Tallyrun lab</title><style>{}</style></head>
<body>{}{}<main>{}</main><footer>Storage: {}</footer></body></html>
)",
                     escape(report.scenario.name), html::kStyleSheet, heading(report), scores(report), cards,
                     escape(report.setup.storage));
}

}  // namespace tallyrun::lab
