#include <fmt/format.h>

#include "lab/judge/scores.h"

namespace tallyrun::lab {
namespace {

// What a store may add to its batches: their headers, spare segments, segments that are partly trimmed,
// records.
constexpr double kBytesOfEachBatch = 256, kStoreFactor = 1.25, kBytesOfEachStore = 32e6;

// As docs/operations.md promises it among sixty. A round of floors grows with the members.
Duration lag_max(const scenario::Scenario& scenario) {
  return std::max<Duration>(scenario.retention / 5, std::max<std::size_t>(scenario.sites.size(), 60) * 1s);
}

double bytes_for_batches_read_since(Duration since, const SiteHistory& site, const Fates& fates) {
  double bytes = 0;
  for (const Delivery& delivery : site.deliveries) {
    const std::optional<std::size_t> index =
        delivery.seen.at >= since ? fates.identify(delivery) : std::nullopt;
    if (index) bytes += fates.all()[*index].offer->bytes + kBytesOfEachBatch;
  }
  return kStoreFactor * bytes + kBytesOfEachStore;
}

}  // namespace

void judge_trimming(const Fates& fates, Report& report) {
  const History& history = fates.history();
  const Duration since = report.scenario.load_end() - report.scenario.retention - lag_max(report.scenario);
  const auto may_hold_back = [&](const Occurrence& event) { return event.end > since; };
  if (since <= 0s || std::ranges::any_of(history.events, may_hold_back)) return;
  for (std::size_t index = 0; index < history.sites.size(); ++index) {
    const SiteHistory& site = history.sites[index];
    if (site.disk_bytes.empty()) continue;
    const auto held = static_cast<double>(site.disk_bytes.back());
    if (const double needed = bytes_for_batches_read_since(since, site, fates); held > needed) {
      report.violations.add(
          "untrimmed",
          fmt::format("site {} holds {:.0f} MB in the end, and needs {:.0f} for what it read after {:.0f} s",
                      index, held / 1e6, needed / 1e6, to_seconds(since)));
    }
  }
}

}  // namespace tallyrun::lab
