#include "api/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <cmath>
#include <map>

#include "absl/strings/ascii.h"
#include "api/wording.h"
#include "ledger/roster.h"

namespace tallyrun::api {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Samples by family. A name that ends in "_total" is a counter's.
class Metrics {
 public:
  template <typename Number>
  void add(const std::string& name, std::string_view help, Number value, Labels labels = {}) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& sample = sample_of(name, help, type);
    sample.label = std::move(labels);
    sample.counter.value = sample.gauge.value = static_cast<double>(value);
  }

  void add(const std::string& name, std::string_view help, const v1::Histogram& histogram) {
    auto& sample = sample_of(name, help, prometheus::MetricType::Histogram).histogram;
    sample.sample_count = histogram.count();
    sample.sample_sum = histogram.sum();
    for (int index = 0; index < histogram.bounds_size(); ++index) {
      sample.bucket.push_back({histogram.counts(index), histogram.bounds(index)});
    }
  }

  std::string text() && {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (auto& [name, family] : families_) families.push_back(std::move(family));
    return prometheus::TextSerializer{}.Serialize(families);
  }

 private:
  prometheus::ClientMetric& sample_of(const std::string& name, std::string_view help,
                                      prometheus::MetricType type) {
    prometheus::MetricFamily& family = families_[name];
    if (family.name.empty()) family = {"tallyrun_" + name, std::string{help}, type};
    return family.metric.emplace_back();
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_node(Metrics& metrics, const v1::NodeStatus& status) {
  metrics.add("node_info", "Whose node this is, and its state.", 1,
              {{"name", status.member_name()}, {"state", status.state()}});
  metrics.add("ready", "Whether the node can save batches.", status.ready());
  metrics.add("catching_up_streams", "Streams on which the node is not current, or cannot tell.",
              status.catching_up_on_size());
  metrics.add("stalled_streams", "Those of them that stand still.", status.stalled_on_size());
  metrics.add("not_committing_streams", "Streams whose commits stand still.", status.not_committing_size());
  const v1::OrderStatus& order = status.order();
  metrics.add("order_cut", "The last cut of the one order.", order.cut());
  metrics.add("order_unordered_batches", "Committed batches that are in no cut.", order.unordered_batches());
  metrics.add("order_behind_seconds", "So long some of those have waited.", order.behind_seconds());
  metrics.add("order_waiting", "Whether the next cut is overdue.", !order.waiting().empty());
  metrics.add("uptime_seconds", "Time since the node started.", status.uptime_seconds());
  metrics.add("roster_version", "The roster in force.", status.roster_version());
  metrics.add("roster_conflict", "Whether a signed roster contradicts it.", status.roster_conflict());
  metrics.add("multicast_memory_bytes", "Queues and partial blocks.", status.multicast_memory_bytes());
  for (const auto& [name, value] : status.counters()) {
    metrics.add(name + "_total", "A running total; see docs/monitoring.md.", value);
  }
}

void add_admission(Metrics& metrics, const v1::NodeStatus& status) {
  const std::string limit = absl::AsciiStrToLower(v1::Limit_Name(status.limit()).substr(sizeof "LIMIT"));
  const std::string whose =
      status.limit() == v1::LIMIT_DOWNLINK ? member_name(status, status.limiting_member()) : "";
  metrics.add("limit_info", "What holds this origin back.", 1, {{"limit", limit}, {"member", whose}});
  metrics.add("optimum_bytes_per_second", "What all origins together could send.", status.optimum_rate());
  metrics.add("allowed_bytes_per_second", "What this origin may send.", status.allowed_rate());
  metrics.add("receiver_floor_bytes_per_second", "No receiver holds the origins below this.",
              status.receiver_floor_rate());
  metrics.add("round_trip_max_seconds", "The network's largest round trip.", status.round_trip_max_seconds());
  metrics.add("relay_queue_seconds", "How long a byte waits to be relayed.", status.relay_queue_seconds());
  metrics.add("waiting_batches", "Batches neither admitted nor refused yet.", status.waiting_batches());
  metrics.add("waiting_bytes", "Bytes neither admitted nor refused yet.", status.waiting_bytes());
  metrics.add("save_seconds", "From request to receipt.", status.save_seconds());
  metrics.add("confirm_seconds", "From receipt until all members say they hold it.",
              status.confirm_seconds());
  for (const auto& [reason, count] : status.refusals()) {
    metrics.add("refusals_total", "Batches that got no receipt.", count, {{"reason", reason}});
  }
}

void add_stores(Metrics& metrics, const v1::NodeStatus& status) {
  const auto add_store = [&](const std::string& store, std::uint64_t used, std::uint64_t free) {
    metrics.add("store_bytes", "A store's size.", used, {{"store", store}});
    metrics.add("store_free_bytes", "The room left on a store's disk.", free, {{"store", store}});
  };
  add_store("origin_log", status.origin_log_bytes(), status.origin_log_free_bytes());
  add_store("replicas", status.replica_bytes(), status.replica_free_bytes());
  metrics.add("files_set_aside", "Files of orphans that wait for the operator.", status.files_set_aside());
  metrics.add("replicas_unwritable", "1 while others' streams cannot be stored.",
              status.replicas_unwritable());
  metrics.add("store_full_in_seconds", "Time until a disk is full, at the present growth.",
              status.has_full_in_seconds() ? status.full_in_seconds() : INFINITY);
}

void add_stream(Metrics& metrics, const v1::MemberStatus& member, const std::string& label) {
  const auto add = [&](const std::string& name, std::string_view help, auto value) {
    metrics.add("member_" + name, help, value, {{"member", label}});
  };
  const bool is_erased =
      member.has_end() && member.first_sequence() >= std::max(member.end_sequence(), member.next_sequence());
  add("forked", "Whether it has signed two histories, until its stream is closed and erased.",
      member.forked() && !is_erased);
  add("frozen", "Whether its stream waits for the voters to agree where a roster takes effect in it.",
      member.frozen());
  add("invalid", "Whether its stream stops at a block that breaks the rules.", member.invalid());
  add("stalled", "Whether readers are told that its stream stands still.", member.stalled());
  add("incomplete", "Whether its stream goes further, and nobody supplies the rest.", member.incomplete());
  add("trimmed_ahead", "Whether the others trim what this node or its consumers lack of its stream.",
      member.trimmed_ahead());
  add("damaged_bytes", "What is being fetched again of its stream.", member.damaged_bytes());
  add("next_sequence", "The first batch of its stream that is not here.", member.next_sequence());
  add("next_committed", "The first batch of its stream that is not known here to be committed.",
      member.next_committed());
}

void add_member(Metrics& metrics, const v1::NodeStatus& status, const v1::MemberStatus& member) {
  const auto add = [&](const std::string& name, std::string_view help, auto value) {
    metrics.add("member_" + name, help, value, {{"member", member.name()}});
  };
  const auto among = [&](const auto& ids) {
    return std::find(ids.begin(), ids.end(), member.id()) != ids.end();
  };
  add_stream(metrics, member, member.name());
  if (!member.version().empty()) {
    metrics.add("member_feature_level", "The highest feature level of the release that it runs.",
                member.feature_level(), {{"member", member.name()}, {"version", member.version()}});
  }
  add("live", "Whether it was heard from lately.", member.live());
  add("direct", "Whether datagrams pass both ways.", member.direct());
  add("catching_up", "Whether it says that it is catching up.", member.catching_up());
  add("absent", "Whether it takes in less than the receiver floor.", member.absent());
  add("policed", "Whether it has lately handed this relay more than its share.", member.policed());
  add("congested", "Whether the path to it is congested.", member.path_congested());
  add("path_mtu_bytes", "The largest IP packet that this node sends to it.", member.path_mtu());
  add("path_unanswered_seconds", "For how long it has answered at none of its addresses.",
      member.path_unanswered_seconds());
  add("awaited", "Whether this node's start waits for it.", among(status.waiting_for()));
  add("pins_log", "Whether it keeps this node from trimming.", among(status.pinned_by()));
  add("overstates_capacity", "Whether it has lately carried less than it claims.",
      member.overstates_capacity());
  add("strained", "Whether it has lately relayed poorly or asked too much.", member.strained());
  add("round_trip_seconds", "The round trip to it.", member.round_trip_seconds());
  add("uplink_bytes_per_second", "Its measured uplink.", member.uplink_rate());
  add("uplink_used_bytes_per_second", "What it sends.", member.uplink_used_rate());
  add("downlink_bytes_per_second", "Its measured downlink.", member.downlink_rate());
  add("downlink_used_bytes_per_second", "What it receives.", member.downlink_used_rate());
  add("demand_bytes_per_second", "What its producers offer.", member.demand_rate());
  add("fair_bytes_per_second", "Its fair rate.", member.fair_rate());
  add("relay_share_ratio", "The part of this node's stream that it relays.", member.relay_share());
  add("behind_bytes", "What this node lacks of its stream.", member.bytes_behind());
  add("unheld_bytes", "What it lacks of this node's stream.", member.own_bytes_unheld());
  add("unconsumed_bytes", "What its consumers have not passed of this node's stream.",
      member.own_bytes_unconsumed());
  for (const auto& [kind, count] :
       {std::pair{"altered_chunks", member.altered_chunks()},
        std::pair{"withheld_chunks", member.withheld_chunks()},
        std::pair{"malformed_datagrams", member.malformed_datagrams()},
        std::pair{"excess_requests", member.excess_requests()},
        std::pair{"false_chunks", member.false_chunks()}, std::pair{"bad_repairs", member.bad_repairs()}}) {
    metrics.add("member_misconduct_total", "What this node has seen. Only altered and malformed are proof.",
                count, {{"member", member.name()}, {"kind", kind}});
  }
}

}  // namespace

std::string to_metrics(const v1::NodeStatus& status) {
  Metrics metrics;
  add_node(metrics, status);
  add_admission(metrics, status);
  add_stores(metrics, status);
  for (const v1::MemberStatus& member : status.members()) add_member(metrics, status, member);
  for (const v1::MemberStatus& former : status.former_members())
    add_stream(metrics, former, ledger::numbered(former.name(), member_at(former.id())));
  return std::move(metrics).text();
}

}  // namespace tallyrun::api
