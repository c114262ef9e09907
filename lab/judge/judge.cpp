#include "lab/judge/judge.h"

#include "base/try.h"
#include "lab/judge/checker.h"
#include "lab/judge/scores.h"

namespace tallyrun::lab {

absl::StatusOr<Report> judge(const History& history) {
  const auto scenario = scenario_of(history.setup);
  if (!scenario.ok()) return scenario.status();
  if (history.sites.size() != scenario->sites.size() || history.events.size() != scenario->events.size()) {
    return absl::InvalidArgumentError("the history does not fit its scenario");
  }
  const Fates fates{*scenario, history};
  const scoring::Run run = fates.run();
  Report report{scoring::score(run), *scenario, history.setup};
  report.sites.resize(history.sites.size());
  check(fates, report);
  if (history.setup.tentative) judge_tentative(fates, report);
  if (history.setup.certificates) TALLYRUN_TRY(judge_certificates(fates, report));
  judge_trimming(fates, report);
  score_churn(history, report);
  score_costs(history, run, report);
  add_curves(run, report);

  report.emulator = history.emulator;
  report.clients = history.clients;
  report.lab_valid = history.emulator.late_share() <= 0.01 && history.clients.late_share() <= 0.01;
  report.clock_error_ms = to_seconds(history.clock_error) * 1e3;
  for (const SiteHistory& site : history.sites) report.disks_watched += site.disk_watched ? 1 : 0;
  report.notes = history.notes;
  return report;
}

}  // namespace tallyrun::lab
