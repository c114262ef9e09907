#include <fmt/format.h>

#include "lab/judge/scores.h"
#include "lab/scoring/samples.h"

namespace tallyrun::lab {
namespace {

using Readings = std::vector<const Delivery*>;

// By origin: what the site's tentative subscriber read, and was never told to take back.
std::map<std::size_t, Readings> standing_at(const SiteHistory& site) {
  std::map<std::size_t, Readings> streams;
  std::size_t read = 0;
  const auto read_until = [&](std::size_t end) {
    for (; read < std::min(end, site.tentative.size()); ++read)
      streams[site.tentative[read].origin].push_back(&site.tentative[read]);
  };
  for (const Retraction& retraction : site.retractions) {
    read_until(retraction.readings_before);
    Readings& stream = streams[retraction.origin];
    while (!stream.empty() && stream.back()->sequence >= retraction.sequence_first) stream.pop_back();
  }
  read_until(SIZE_MAX);
  return streams;
}

// For each batch, when its standing reading came.
std::vector<Duration> check_site(const Fates& fates, std::size_t site, Violations& violations) {
  const auto wrong = [&](const char* kind, const Delivery& reading) {
    violations.add(
        kind, fmt::format("site {} tentatively got sequence {} of site {} (batch {}) at {:.3f} s", site,
                          reading.sequence, reading.origin, reading.serial, to_seconds(reading.seen.at)));
  };
  const SiteHistory& history = fates.history().sites[site];
  for (const Delivery& reading : history.tentative) {
    if (!fates.identify(reading)) wrong("wrong_bytes", reading);
  }
  std::vector<Duration> times(fates.all().size(), scoring::kForever);
  for (const auto& [origin, readings] : standing_at(history)) {
    std::uint64_t next = kFirstSequence;
    for (const Delivery* reading : readings) {
      if (reading->sequence != next) wrong(reading->sequence > next ? "gap" : "reordering", *reading);
      next = std::max(next, std::uint64_t{reading->sequence} + 1);
      const std::optional<std::size_t> index = fates.identify(*reading);
      if (!index) continue;
      if (fates.all()[*index].sequence_least != reading->sequence) wrong("untold_retraction", *reading);
      times[*index] = reading->seen.at;
    }
  }
  return times;
}

}  // namespace

void judge_tentative(const Fates& fates, Report& report) {
  std::vector<Duration> last(fates.all().size());  // at any other site
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    const std::vector<Duration> times = check_site(fates, site, report.violations);
    for (std::size_t index = 0; index < times.size(); ++index) {
      const Fate& fate = fates.all()[index];
      if (times[index] == scoring::kForever && fate.delivered != kNotYet)
        report.violations.add("missing",
                              fmt::format("{} was not read tentatively at site {}", name(fate), site));
      if (fate.origin != site) last[index] = std::max(last[index], times[index]);
    }
  }
  scoring::Samples latencies;
  for (std::size_t index = 0; index < last.size(); ++index) {
    const Moment saved = fates.all()[index].saved_at();
    if (fates.scenario().scores(saved)) latencies.add(scoring::milliseconds_between(saved, last[index]));
  }
  report.tentative_p99_ms = latencies.empty() ? report.p99_ms : latencies.quantile(0.99);
}

}  // namespace tallyrun::lab
