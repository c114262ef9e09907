#include <fmt/format.h>

#include "lab/judge/judge.h"

namespace tallyrun::lab {

std::string verdict(const Report& report) {
  std::string text = fmt::format("{}: {} on {} sites, seed {}\n", report.scenario.name, report.setup.system,
                                 report.sites.size(), report.scenario.seed);
  text += fmt::format("  goodput   {:.4g} of {:.4g} MB/s: {:.3f} of the optimum, worst origin {:.3f}\n",
                      report.goodput_mb_s, report.optimum_mb_s, report.share_of_optimum,
                      report.worst_origin_share);
  text += fmt::format(
      "  latency   p50 {:.0f}, p99 {:.0f}, max {:.0f} ms; worst origin's p99 {:.0f}, from offer {:.0f}\n",
      report.p50_ms, report.p99_ms, report.max_ms, report.worst_origin_p99_ms, report.submit_p99_ms);
  text += fmt::format("            the distances allow p50 {:.0f}, p99 {:.0f} ms\n", report.floor_p50_ms,
                      report.floor_p99_ms);
  if (report.setup.tentative)
    text += fmt::format("            read tentatively, p99 {:.0f} ms\n", report.tentative_p99_ms);
  if (report.setup.certificates) {
    text += fmt::format("            until a certificate, p99 {:.0f} ms; {} were checked\n",
                        report.certificate_p99_ms, report.certificates_checked);
  }
  text += fmt::format("  batches   {} saved, {} refused, {} lost and {} moved with a disk\n", report.saved,
                      report.refused, report.lost_with_disk, report.moved_with_disk);
  if (report.worst_window_p99_ms)
    text += fmt::format("  windows   the worst has a p99 of {:.0f} ms\n", *report.worst_window_p99_ms);
  if (report.ramp_s) text += fmt::format("  start     ramped up in {:.1f} s\n", *report.ramp_s);
  if (report.catch_up_s) {
    text += fmt::format("  faults    caught up in {:.1f} s; bystanders' p99 {:.0f}, max {:.0f} ms",
                        *report.catch_up_s, report.bystander_p99_ms, report.bystander_max_ms);
    text += report.bystander_share ? fmt::format(", share {:.3f}\n", *report.bystander_share) : "\n";
  }
  if (report.resume_s) text += fmt::format("  restarts  saving again after {:.1f} s\n", *report.resume_s);
  if (report.recovery_s) text += fmt::format("  changes   recovered in {:.1f} s\n", *report.recovery_s);
  text +=
      fmt::format("  costs     wire {:.3f}, plan churn {:.3f}, {:.0f} MB and {:.2f} cores a node at most\n",
                  report.wire_expansion, report.plan_churn, report.peak_rss_mb, report.node_cores);
  if (const Yardstick& machine = report.yardstick; !std::isnan(machine.idle_cores)) {
    text += fmt::format(
        "            {:.1f} core-seconds a GB; all disks held {:.0f} MB at most, and one {:.0f}, in the end "
        "{:.0f}\n",
        report.core_s_per_gb, report.disk_peak_mb, report.site_disk_peak_mb, report.site_disk_last_mb);
    text += fmt::format(
        "  cores     {:.1f} for the nodes, {:.1f} the lab, {:.1f} others, {:.1f} stolen, {:.1f} idle\n",
        report.all_nodes_cores, machine.lab_cores, machine.others_cores, machine.stolen_cores,
        machine.idle_cores);
    text += fmt::format("  machine   checks {:.0f} signatures and copies {:.1f} GB a second\n",
                        machine.signature_checks_per_s, machine.memory_copy_gb_s);
  }
  text += fmt::format(
      "  the lab   {}: late for {:.2f}% of packets, {:.2f}% of client work; {} orders undecided\n",
      report.lab_valid ? "valid" : "NOT VALID", 100 * report.emulator.late_share(),
      100 * report.clients.late_share(), report.order_undecided);

  if (report.violations.count() == 0) return text + "No violations.\n";
  for (const std::string& example : report.violations.examples) text += fmt::format("  ! {}\n", example);
  text += fmt::format("{} VIOLATIONS:", report.violations.count());
  for (const auto& [kind, count] : report.violations.by_kind) text += fmt::format(" {} {}", count, kind);
  return text + "\n";
}

}  // namespace tallyrun::lab
