#include "lab/html/plots.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/html/chart.h"

namespace tallyrun::lab::html {
namespace {

double highest_finite(const std::vector<Point>& points, double highest = 0) {
  for (const Point point : points) {
    if (std::isfinite(point.y)) highest = std::max(highest, point.y);
  }
  return highest;
}

// Time counts from the start of the scored period, as in a scenario file.
double seconds_at(const Report& report, Duration time) { return to_seconds(time - report.scenario.warmup); }

std::vector<Point> series(const Report& report, double Second::*value) {
  std::vector<Point> points;
  for (const Second& second : report.seconds)
    points.push_back({seconds_at(report, 1s * std::ssize(points) + 500ms), second.*value});
  return points;
}

Chart timeline(const Report& report, Chart::Width width, Axis y) {
  const double end =
      seconds_at(report, std::max<Duration>(1s * report.seconds.size(), report.scenario.load_end()));
  Chart chart{width, Axis::between(seconds_at(report, 0s), end, "seconds"), std::move(y)};
  chart.band(chart.x().least, 0, "unscored", "Warm-up: not scored");
  chart.band(to_seconds(report.scenario.measure), end, "unscored", "Drain: not scored");
  for (const scenario::Event& event : report.scenario.events) {
    const std::string style = event.is_fault() ? "fault" : "change";
    chart.band(seconds_at(report, event.begin), seconds_at(report, event.end), style + " faint",
               name_of(event));
    chart.band(seconds_at(report, event.begin), seconds_at(report, event.begin), style);
    if (width == Chart::kFull) chart.heading(seconds_at(report, event.begin), name_of(event), style);
  }
  return chart;
}

// Sites side by side, under the names of their regions.
Chart by_site(const Report& report, Chart::Width width, Axis y) {
  Chart chart{width, Axis::between(-0.5, report.sites.size() - 0.5, "site"), std::move(y)};
  const std::vector<scenario::Site>& sites = report.scenario.sites;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    if (site > 0 && sites[site].region == sites[site - 1].region) continue;
    chart.line({{site - 0.5, 0}, {site - 0.5, chart.y().most}}, "grid");
    chart.heading(site - 0.5, report.scenario.network.regions[sites[site].region], "");
  }
  return chart;
}

std::string use_of_links(const Report& report, const char* title, double SiteCosts::*use,
                         Rate scenario::Site::*rate) {
  Axis percent{0, 100, "% of the true rate", {{0, "0"}, {25, "25"}, {50, "50"}, {75, "75"}, {100, "100"}}};
  Chart chart = by_site(report, Chart::kHalf, std::move(percent));
  for (std::size_t site = 0; site < report.sites.size(); ++site) {
    const double used = 100 * report.sites[site].*use;
    const double megabits = report.scenario.sites[site].*rate / Rate::megabits(1);
    chart.box({site - 0.38, 0}, {site + 0.38, used}, "second",
              fmt::format("Site {}: {:.1f}% of {:g} Mbit/s", site, used, megabits));
  }
  return chart.figure(title, "Whole IP packets, over the scored period.");
}

}  // namespace

std::string name_of(const scenario::Event& event) {
  const std::string_view action = scenario::name_of(event.action);
  if (event.sites.size() > 3) return fmt::format("{} {} sites", action, event.sites.size());
  return fmt::format("{} {}", action, fmt::join(event.sites, ", "));
}

std::string goodput_over_time(const Report& report) {
  const std::vector<Point> goodput = series(report, &Second::goodput_mb_s),
                           saved = series(report, &Second::saved_mb_s),
                           optimum = series(report, &Second::optimum_mb_s);
  const double highest = std::max({highest_finite(goodput), highest_finite(saved), highest_finite(optimum)});
  Chart chart = timeline(report, Chart::kFull, Axis::reaching(highest, "MB/s"));
  chart.area(goodput, "first");
  chart.line(saved, "second thin");
  chart.line(optimum, "reference dashed");
  chart.legend("delivered to all", "first");
  chart.legend("saved", "second");
  chart.legend("optimum", "reference dashed");
  return chart.figure("Goodput against the optimum",
                      "Each second of the run. The grey warm-up and drain are not scored.");
}

std::string latency_over_time(const Report& report) {
  std::vector<Point> median = series(report, &Second::p50_ms), tail = series(report, &Second::p99_ms);
  for (auto* points : {&median, &tail}) std::erase_if(*points, [](Point point) { return point.y == 0; });
  Chart chart =
      timeline(report, Chart::kHalf, Axis::reaching(highest_finite(tail, latency_limit_ms(report)), "ms"));
  chart.line(median, "second");
  chart.line(tail, "first");
  chart.legend("p99", "first");
  chart.legend("p50", "second");
  chart.limit(latency_limit_ms(report), "two round trips");
  return chart.figure("Latency over time",
                      "From saved to delivered at the last site, by when a batch was saved.");
}

std::string latency_distribution(const Report& report) {
  // The tail matters most, so each further nine gets the same width.
  const auto nines = [](double quantile) { return -std::log10(1 - quantile); };
  std::vector<Point> points;
  const std::vector<double>& quantiles = report.latency_quantiles_ms;
  for (std::size_t index = 0; index + 1 < quantiles.size(); ++index) {
    points.push_back({nines(index / (quantiles.size() - 1.0)), quantiles[index]});
  }
  Axis percentiles{0, 3, "percentile", {{0, "0"}, {nines(0.5), "50"}, {1, "90"}, {2, "99"}, {3, "99.9"}}};
  Chart chart{Chart::kHalf, std::move(percentiles),
              Axis::reaching(highest_finite(points, latency_limit_ms(report)), "ms")};
  chart.area(points, "first");
  chart.limit(latency_limit_ms(report), "two round trips");
  return chart.figure("Latency distribution",
                      std::isinf(report.max_ms)
                          ? "Some batches never arrived; they are drawn at the top."
                          : fmt::format("The slowest batch took {} ms.", figure(report.max_ms)));
}

std::string origins_against_fair_rates(const Report& report) {
  double highest = 0;
  for (const scoring::OriginScore& site : report.origins)
    highest = std::max({highest, site.fair_mb_s, site.goodput_mb_s});
  Chart chart = by_site(report, Chart::kFull, Axis::reaching(highest, "MB/s"));
  for (std::size_t site = 0; site < report.sites.size(); ++site) {
    const scoring::OriginScore& score = report.origins[site];
    chart.box({site - 0.38, 0}, {site + 0.38, score.goodput_mb_s}, "first",
              fmt::format("Site {}: {} MB/s of a fair {}, with {} offered; p99 {} ms; {} batches refused",
                          site, figure(score.goodput_mb_s), figure(score.fair_mb_s),
                          figure(score.offered_mb_s), figure(score.p99_ms), score.refused));
    chart.line({{site - 0.5, score.fair_mb_s}, {site + 0.5, score.fair_mb_s}}, "reference");
  }
  chart.legend("goodput", "first");
  chart.legend("fair rate", "reference");
  return chart.figure("Each origin against its fair rate", "Rest the pointer on a bar for its figures.");
}

std::string use_of_uplinks(const Report& report) {
  return use_of_links(report, "Use of each uplink", &SiteCosts::uplink_use, &scenario::Site::uplink);
}

std::string use_of_downlinks(const Report& report) {
  return use_of_links(report, "Use of each downlink", &SiteCosts::downlink_use, &scenario::Site::downlink);
}

}  // namespace tallyrun::lab::html
