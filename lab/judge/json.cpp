#include <nlohmann/json.hpp>

#include "lab/judge/judge.h"

namespace tallyrun::lab {
namespace {

using Json = nlohmann::ordered_json;

Json scores_of(const Report& report) {
  return {{"optimum_mb_s", report.optimum_mb_s},
          {"goodput_mb_s", report.goodput_mb_s},
          {"share_of_optimum", report.share_of_optimum},
          {"worst_origin_share", report.worst_origin_share},
          {"p50_ms", report.p50_ms},
          {"p99_ms", report.p99_ms},
          {"max_ms", report.max_ms},
          {"worst_origin_p99_ms", report.worst_origin_p99_ms},
          {"submit_p99_ms", report.submit_p99_ms},
          {"bystander_p99_ms", report.bystander_p99_ms},
          {"bystander_max_ms", report.bystander_max_ms},
          {"catch_up_s", report.catch_up_s},
          {"recovery_s", report.recovery_s},
          {"plan_churn", report.plan_churn},
          {"saved", report.saved},
          {"refused", report.refused},
          {"violations", report.violations.count()},
          {"lost_with_disk", report.lost_with_disk},
          {"wire_expansion", report.wire_expansion},
          {"peak_rss_mb", report.peak_rss_mb},
          {"node_cores", report.node_cores},
          {"lab_valid", report.lab_valid},
          {"storage", report.setup.storage}};
}

Json run_of(const Report& report) {
  return {{"scenario", report.scenario.name},
          {"system", report.setup.system},
          {"seed", report.scenario.seed},
          {"scale", report.setup.scale},
          {"load_factor", report.setup.load_factor},
          {"warmup_s", to_seconds(report.scenario.warmup)},
          {"measure_s", to_seconds(report.scenario.measure)}};
}

Json findings_of(const Report& report) {
  return {{"violations_by_kind", report.violations.by_kind},
          {"violation_examples", report.violations.examples},
          {"order_undecided", report.order_undecided},
          {"recovery_apart_s", report.recovery_apart_s},
          {"disks_watched", report.disks_watched},
          {"emulator_late_share", report.emulator.late_share()},
          {"clients_late_share", report.clients.late_share()},
          {"clock_error_ms", report.clock_error_ms}};
}

Json details_of(const Report& report) {
  Json events = Json::array(), seconds = Json::array(), sites = Json::array();
  for (const scenario::Event& event : report.scenario.events) {
    events.push_back({{"do", name_of(event.action)},
                      {"at_s", to_seconds(event.begin - report.scenario.warmup)},
                      {"sites", event.sites},
                      {"settled_s", report.event_settled_s[events.size()]}});
  }
  for (const Second& second : report.seconds) {
    seconds.push_back({{"offered_mb_s", second.offered_mb_s},
                       {"saved_mb_s", second.saved_mb_s},
                       {"goodput_mb_s", second.goodput_mb_s},
                       {"optimum_mb_s", second.optimum_mb_s},
                       {"p50_ms", second.p50_ms},
                       {"p99_ms", second.p99_ms}});
  }
  for (const SiteScore& site : report.sites) {
    sites.push_back({{"offered_mb_s", site.offered_mb_s},
                     {"fair_mb_s", site.fair_mb_s},
                     {"goodput_mb_s", site.goodput_mb_s},
                     {"p99_ms", site.p99_ms},
                     {"saved", site.saved},
                     {"refused", site.refused},
                     {"uplink_use", site.uplink_use},
                     {"downlink_use", site.downlink_use},
                     {"peak_rss_mb", site.peak_rss_mb},
                     {"cores", site.cores}});
  }
  return {{"events", events}, {"seconds", seconds}, {"sites", sites}};
}

}  // namespace

std::string to_json(const Report& report) {
  Json json = run_of(report);
  json.update(scores_of(report));
  json.update(findings_of(report));
  json.update(details_of(report));
  if (const Json notes = Json::parse(report.notes, nullptr, false); notes.is_object())
    json["unjudged"] = notes;
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace tallyrun::lab
