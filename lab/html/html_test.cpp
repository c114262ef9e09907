#include "lab/html/html.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lab/html/chart.h"
#include "scenario/parse.h"

namespace tallyrun::lab {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

// Of a run in which nothing was saved.
Report blank_report() {
  Report report{{}, *scenario::read("scenarios/crashes.toml")};
  report.origins.resize(report.scenario.sites.size());
  report.sites.resize(report.scenario.sites.size());
  report.event_settled_s.resize(report.scenario.events.size());
  return report;
}

TEST(Html, MarksEveryEvent) {
  const Report report = blank_report();
  const std::string page = to_html(report);
  for (const scenario::Event& event : report.scenario.events) {
    EXPECT_THAT(page, HasSubstr("<title>" + std::string{name_of(event.action)}));
  }
}

TEST(Html, NeedsNothingFromElsewhere) {
  EXPECT_THAT(to_html(blank_report()), Not(ContainsRegex("src=|href=|url\\(|@import")));
}

TEST(Html, DrawsBatchesThatNeverArrived) {
  Report report = blank_report();
  report.p99_ms = report.max_ms = report.origins[0].p99_ms = report.event_settled_s[0] = kInfinite;
  report.seconds.assign(3, {.p50_ms = 100, .p99_ms = kInfinite});
  report.latency_quantiles_ms.assign(1001, kInfinite);
  const std::string page = to_html(report);
  EXPECT_THAT(page, HasSubstr("∞ ms"));
  EXPECT_THAT(page, Not(ContainsRegex("\\b(inf|nan)\\b")));
}

TEST(Html, ShowsViolationsAsText) {
  Report report = blank_report();
  report.violations = {{{"gap", 2}}, {"<script>"}};
  const std::string page = to_html(report);
  EXPECT_THAT(page, HasSubstr("2 violations"));
  EXPECT_THAT(page, HasSubstr("&lt;script&gt;"));
}

TEST(Axis, EndsOnARoundNumberAboveTheData) {
  EXPECT_EQ(html::Axis::reaching(13.8, "").ticks.back().label, "15");
  EXPECT_EQ(html::Axis::reaching(0.0004, "").ticks.back().label, "0.0005");
  EXPECT_EQ(html::Axis::reaching(600, "").ticks.back().label, "700");
}

}  // namespace
}  // namespace tallyrun::lab
