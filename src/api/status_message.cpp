#include "api/status_message.h"

#include "ledger/boundary.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

v1::Limit to_message(multicast::Limit limit) {
  switch (limit) {
    case multicast::Limit::kDemand:
      return v1::LIMIT_DEMAND;
    case multicast::Limit::kUplinks:
      return v1::LIMIT_UPLINKS;
    case multicast::Limit::kOwnUplink:
      return v1::LIMIT_OWN_UPLINK;
    case multicast::Limit::kDownlink:
      return v1::LIMIT_DOWNLINK;
    case multicast::Limit::kOperator:
      return v1::LIMIT_OPERATOR;
  }
  return v1::LIMIT_DEMAND;
}

void fill(v1::NodeStatus& message, const multicast::Counters& counters) {
  auto& named = *message.mutable_counters();
  named["control_bytes_sent"] = counters.control_bytes_sent;
  named["first_hop_bytes_sent"] = counters.first_hop_bytes_sent;
  named["fan_out_bytes_sent"] = counters.fan_out_bytes_sent;
  named["repair_bytes_sent"] = counters.repair_bytes_sent;
  named["bytes_received"] = counters.bytes_received;
  named["duplicate_bytes"] = counters.duplicate_bytes;
  named["datagrams_lost"] = counters.datagrams_lost;
  named["repair_requests"] = counters.repair_requests;
  named["rerouted_bytes"] = counters.rerouted_bytes;
  named["stalled_relays"] = counters.stalled_relays;
  named["bytes_dropped_for_memory"] = counters.bytes_dropped_for_memory;
  named["stale_relay_bytes"] = counters.stale_relay_bytes;
}

void fill(v1::NodeStatus& message, const custody::Counters& counters) {
  auto& named = *message.mutable_counters();
  named["batches_saved"] = counters.batches_saved;
  named["bytes_saved"] = counters.bytes_saved;
  named["blocks_saved"] = counters.blocks_saved;
  named["retries_answered"] = counters.retries_answered;
  named["batches_received"] = counters.batches_received;
  named["blocks_rejected"] = counters.blocks_rejected;
  named["blocks_fenced"] = counters.blocks_fenced;
  named["blocks_mended"] = counters.blocks_mended;
  named["checkpoints_signed"] = counters.checkpoints_signed;
  named["orphans_saved"] = counters.orphans_saved;
  named["orphans_set_aside"] = counters.orphans_set_aside;
  named["jumps"] = counters.jumps;
  named["malformed_messages"] = counters.malformed_messages;
  named["stream_bytes_received"] = counters.bytes_received;
  for (std::size_t index = 0; index < counters.refusals.size(); ++index) {
    const std::string reason{custody::name_of(static_cast<custody::Reason>(index))};
    (*message.mutable_refusals())[reason] = counters.refusals[index];
  }
}

void fill(v1::NodeStatus& message, const multicast::Status& status) {
  message.set_optimum_rate(status.optimum.bytes_per_second);
  message.set_allowed_rate(status.allowance.bytes_per_second);
  message.set_limit(to_message(status.limit));
  message.set_limiting_member(index_of(status.limiting_member));
  message.set_receiver_floor_rate(status.receiver_floor.bytes_per_second);
  message.set_round_trip_max_seconds(to_seconds(status.round_trip_max));
  message.set_relay_queue_seconds(to_seconds(status.relay_queue));
  message.set_multicast_memory_bytes(status.memory_bytes);
  fill(message, status.counters);
}

void fill(v1::NodeStatus& message, const custody::Status& status) {
  message.set_ready(status.state == custody::State::kServing);
  message.set_state(std::string{custody::name_of(status.state)});
  if (message.ready() && (!status.stalled_on.empty() || (status.order && status.order->is_stalled)))
    message.set_state("stalled");
  else if (message.ready() && (!status.catching_up_on.empty() || (status.order && status.order->lacks_cuts)))
    message.set_state("catching_up");
  else if (message.ready() && std::ranges::count(status.not_committing, member_at(message.member())) > 0)
    message.set_state("not_committing");
  message.set_detail(status.detail);
  message.set_incarnation(status.incarnation);
  message.set_roster_version(status.roster_version);
  message.set_roster_conflict(status.roster_conflict);
  message.set_waiting_batches(status.waiting_batches);
  message.set_waiting_bytes(status.waiting_bytes);
  message.set_origin_log_bytes(status.origin_log_bytes);
  message.set_origin_log_free_bytes(status.origin_log_free_bytes);
  message.set_replica_bytes(status.replica_bytes);
  message.set_replica_free_bytes(status.replica_free_bytes);
  message.set_files_set_aside(status.files_set_aside);
  if (status.last_refusal) message.set_last_refusal(std::string{custody::describe(*status.last_refusal)});
  message.set_replicas_unwritable(status.replicas_unwritable);
  if (status.full_in) message.set_full_in_seconds(to_seconds(*status.full_in));
  if (const std::optional<custody::OrderStatus>& order = status.order) {
    message.mutable_order()->set_cut(order->cut);
    message.mutable_order()->set_unordered_batches(order->unordered_batches);
    message.mutable_order()->set_behind_seconds(to_seconds(order->behind));
    message.mutable_order()->set_lacks_cuts(order->lacks_cuts);
    message.mutable_order()->set_waiting(order->waiting);
    message.mutable_order()->set_resumption(std::string{as_text(order->resumption)});
  }
  for (const MemberId member : status.waiting_for) message.add_waiting_for(index_of(member));
  for (const MemberId member : status.pinned_by) message.add_pinned_by(index_of(member));
  for (const MemberId member : status.catching_up_on) message.add_catching_up_on(index_of(member));
  for (const MemberId member : status.stalled_on) message.add_stalled_on(index_of(member));
  for (const MemberId member : status.not_committing) message.add_not_committing(index_of(member));
  if (status.beyond_end) {
    message.mutable_beyond_end()->set_first(status.beyond_end->first);
    message.mutable_beyond_end()->set_last(status.beyond_end->last);
  }
  fill(message, status.counters);
}

void fill(v1::MemberStatus& message, const multicast::MemberStatus& member) {
  if (member.version) {
    message.set_version(to_string(member.version->release));
    message.set_wire_version(member.wire_version);
    message.set_feature_level(member.version->feature_level);
  }
  message.set_live(member.live);
  message.set_direct(member.direct);
  message.set_catching_up(member.catching_up);
  message.set_absent(member.absent);
  message.set_path_congested(member.path_congested);
  message.set_path_mtu(static_cast<std::uint32_t>(member.path_mtu));
  message.set_silent_seconds(to_seconds(member.silent_for));
  message.set_round_trip_seconds(to_seconds(member.round_trip));
  message.set_uplink_rate(member.uplink.bytes_per_second);
  message.set_uplink_used_rate(member.uplink_used.bytes_per_second);
  message.set_downlink_rate(member.downlink.bytes_per_second);
  message.set_downlink_used_rate(member.downlink_used.bytes_per_second);
  message.set_demand_rate(member.demand.bytes_per_second);
  message.set_relayed_for_rate(member.relayed_for.bytes_per_second);
  message.set_fair_rate(member.fair_rate.bytes_per_second);
  message.set_relay_share(member.relay_share);
  message.set_bytes_behind(member.bytes_behind);
  message.set_altered_chunks(member.altered_chunks);
  message.set_withheld_chunks(member.withheld_chunks);
  message.set_malformed_datagrams(member.malformed_datagrams);
  message.set_excess_requests(member.excess_requests);
  message.set_bad_repairs(member.bad_repairs);
  message.set_false_chunks(member.false_chunks);
  message.set_policed(member.policed);
  message.set_overstates_capacity(member.overstates_capacity);
  message.set_strained(member.strained);
}

void fill(v1::MemberStatus& message, const custody::StreamStatus& stream) {
  message.set_stream_bytes(stream.retained.end);
  message.set_synced_bytes(stream.synced);
  message.set_retained_bytes(stream.retained.size());
  message.set_first_sequence(stream.first_sequence);
  message.set_next_sequence(stream.next_sequence);
  message.set_next_committed(stream.next_committed);
  message.set_gap_begin(stream.gap_begin);
  message.set_gap_end(stream.gap_end);
  message.set_forked(stream.forked);
  for (const MemberId member : stream.pinned_by) message.add_pinned_by(index_of(member));
  message.set_trimmed_ahead(stream.lagging);
  message.set_handed_over(stream.handed_over);
  message.set_invalid(stream.invalid);
  message.set_stalled(stream.stalled);
  message.set_incomplete(stream.incomplete);
  message.set_frozen(stream.frozen);
  message.set_damaged_bytes(stream.damaged_bytes);
  message.set_not_storing(stream.not_storing);
  message.set_standby_feature_level(stream.standby_level);
  message.set_own_bytes_unheld(stream.own_bytes_unheld);
  message.set_own_bytes_unconsumed(stream.own_bytes_unconsumed);
}

void add_members(v1::NodeStatus& message, const engine::Status& status, const ledger::Roster& roster,
                 bool brief) {
  std::map<MemberId, v1::MemberStatus*> listed;
  for (const multicast::MemberStatus& member : status.multicast.members) {
    if ((brief && member.relay_share == 0) || roster.find(member.id) == nullptr) continue;
    v1::MemberStatus& added = *(listed[member.id] = message.add_members());
    added.set_id(index_of(member.id));
    added.set_name(roster.name_of(member.id));
    added.set_suspended(roster.find(member.id)->suspended);
    fill(added, member);
  }
  for (const ledger::Member& former : roster.former_members) {
    if (brief) break;
    v1::MemberStatus& added = *(listed[former.id] = message.add_former_members());
    added.set_id(index_of(former.id));
    added.set_name(former.name);
    if (const auto end = ledger::Withdrawals::of(roster, former.id).end) {
      added.set_end_sequence(end->tip.next_sequence);
      *added.mutable_end() = rpc::to_message(end->tip);
    }
  }
  for (const custody::StreamStatus& stream : status.custody.streams) {
    const auto found = listed.find(stream.origin);
    if (found == listed.end()) continue;
    fill(*found->second, stream);
    *found->second->mutable_tip() = rpc::to_message(stream.tip);
  }
}

}  // namespace

v1::NodeStatus to_message(const engine::Status& status, const ledger::Roster& roster, MemberId self,
                          bool brief) {
  v1::NodeStatus message;
  message.set_member(index_of(self));
  message.set_member_name(roster.name_of(self));
  message.set_network(roster.network.data(), roster.network.size());
  message.set_roster_feature_level(roster.feature_level);
  fill(message, status.multicast);
  fill(message, status.custody);
  add_members(message, status, roster, brief);
  return message;
}

void add_counters(v1::NodeStatus& message, const net::Counters& counters) {
  auto& named = *message.mutable_counters();
  named["handshakes_completed"] = counters.handshakes_completed;
  named["handshakes_refused"] = counters.handshakes_refused;
  named["dials_failed"] = counters.dials_failed;
  named["datagrams_unreadable"] = counters.datagrams_unreadable;
  named["datagrams_replayed"] = counters.datagrams_replayed;
  named["trains_without_keys"] = counters.trains_without_keys;
  named["messages_unsent"] = counters.messages_unsent;
  named["messages_unread"] = counters.messages_unread;
  named["path_messages_sent"] = counters.path_messages_sent;
  named["paths_changed"] = counters.paths_changed;
  named["trains_unsegmented"] = counters.trains_unsegmented;
}

void add_paths(v1::NodeStatus& message, const net::PathStatuses& paths) {
  for (v1::MemberStatus& member : *message.mutable_members()) {
    const auto path = paths.find(member_at(member.id()));
    if (path == paths.end()) continue;
    member.set_path_address(path->second.address);
    member.set_path_from_spare_port(path->second.from_spare_port);
    member.set_path_unanswered_seconds(to_seconds(path->second.unanswered_for));
  }
}

}  // namespace tallyrun::api
