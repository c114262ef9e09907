#include "lab/judge/judge.h"

#include "lab/judge/checker.h"
#include "lab/judge/scores.h"

namespace tallyrun::lab {

absl::StatusOr<Report> judge(const History& history) {
  const auto scenario = scenario_of(history.setup);
  if (!scenario.ok()) return scenario.status();
  if (history.sites.size() != scenario->sites.size() || history.events.size() != scenario->events.size()) {
    return absl::InvalidArgumentError("the history does not fit its scenario");
  }
  Report report{.scenario = *scenario, .setup = history.setup};
  report.sites.resize(history.sites.size());
  report.event_settled_s.resize(history.events.size());

  const Fates fates{*scenario, history};
  const std::vector<Phase> phases = phases_of(fates);
  check(fates, report);
  score_throughput(fates, phases, report);
  score_latency(fates, report);
  score_faults(fates, report);
  score_changes(fates, phases, report);
  score_costs(fates, phases, report);

  report.emulator = history.emulator;
  report.clients = history.clients;
  report.lab_valid = history.emulator.late_share() <= 0.01 && history.clients.late_share() <= 0.01;
  report.clock_error_ms = to_seconds(history.clock_error) * 1e3;
  for (const SiteHistory& site : history.sites) report.disks_watched += site.disk_watched ? 1 : 0;
  report.notes = history.notes;
  return report;
}

}  // namespace tallyrun::lab
