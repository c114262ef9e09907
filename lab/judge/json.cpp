#include <nlohmann/json.hpp>

#include "lab/judge/judge.h"

namespace tallyrun::lab {
namespace {

using Json = nlohmann::ordered_json;

void add_measured(Json& json, std::initializer_list<std::pair<const char*, double>> figures) {
  for (const auto& [key, figure] : figures) {
    if (!std::isnan(figure)) json[key] = figure;
  }
}

Json scores_of(const Report& report) {
  Json json = keys_of(report);
  add_measured(json, {{"tentative_p99_ms", report.tentative_p99_ms},
                      {"certificate_p99_ms", report.certificate_p99_ms}});
  json["plan_churn"] = report.plan_churn;
  json["violations"] = report.violations.count();
  json["lost_with_disk"] = report.lost_with_disk;
  json["moved_with_disk"] = report.moved_with_disk;
  add_measured(json, {{"wire_expansion", report.wire_expansion},
                      {"peak_rss_mb", report.peak_rss_mb},
                      {"node_cores", report.node_cores},
                      {"all_nodes_cores", report.all_nodes_cores},
                      {"core_s_per_gb", report.core_s_per_gb},
                      {"disk_peak_mb", report.disk_peak_mb},
                      {"site_disk_peak_mb", report.site_disk_peak_mb},
                      {"site_disk_last_mb", report.site_disk_last_mb}});
  json.update(keys_of(report.yardstick));
  json["lab_valid"] = report.lab_valid;
  json["storage"] = report.setup.storage;
  return json;
}

Json run_of(const Report& report) {
  return {{"scenario", report.scenario.name},
          {"system", report.setup.system},
          {"seed", report.scenario.seed},
          {"scale", report.setup.scale},
          {"load_factor", report.setup.load_factor},
          {"coalesced_max", report.scenario.network.coalesced_max},
          {"warmup_s", to_seconds(report.scenario.warmup)},
          {"measure_s", to_seconds(report.scenario.measure)}};
}

Json findings_of(const Report& report) {
  return {{"violations_by_kind", report.violations.by_kind},
          {"violation_examples", report.violations.examples},
          {"order_undecided", report.order_undecided},
          {"certificates_checked", report.certificates_checked},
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
  for (const SiteCosts& site : report.sites) {
    const scoring::OriginScore& origin = report.origins[sites.size()];
    sites.push_back({{"offered_mb_s", origin.offered_mb_s},
                     {"fair_mb_s", origin.fair_mb_s},
                     {"goodput_mb_s", origin.goodput_mb_s},
                     {"p99_ms", origin.p99_ms},
                     {"saved", origin.saved},
                     {"refused", origin.refused},
                     {"uplink_use", site.uplink_use},
                     {"downlink_use", site.downlink_use},
                     {"peak_rss_mb", site.peak_rss_mb},
                     {"cores", site.cores}});
  }
  return {{"events", events}, {"seconds", seconds}, {"sites", sites}};
}

}  // namespace

Json keys_of(const Yardstick& machine) {
  Json json = Json::object();
  add_measured(json, {{"idle_cores", machine.idle_cores},
                      {"stolen_cores", machine.stolen_cores},
                      {"lab_cores", machine.lab_cores},
                      {"others_cores", machine.others_cores},
                      {"signature_checks_per_s", machine.signature_checks_per_s},
                      {"memory_copy_gb_s", machine.memory_copy_gb_s}});
  return json;
}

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
