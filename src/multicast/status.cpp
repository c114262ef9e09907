#include "multicast/parts.h"

namespace tallyrun::multicast {

Status status_of(const Parts& parts, Instant now) {
  const Context& context = parts.context;
  const Plan& plan = parts.planner.plan();
  Status status{.optimum = plan.total,
                .allowance = plan.allowance,
                .receiver_floor = parts.planner.floor().rate(),
                .limit = plan.limit,
                .limiting_member = plan.limiting_member,
                .round_trip_max = context.timing.round_trip_max,
                .heartbeat_period = context.timing.heartbeat,
                .relay_queue = parts.relay.state(now).queue,
                .memory_bytes = parts.reassembler.memory() + parts.relay.memory() +
                                parts.dispatcher.memory() + parts.repair_server.memory() +
                                parts.refetcher.memory() + parts.parity.memory(),
                .counters = parts.outbox.counters};
  status.members.reserve(context.group.members.size());
  for (const Group::Member& member : context.group.members) {
    const Peer& peer = context.peer(member.id);
    const bool self = member.id == context.self();
    const Report& report = self ? context.report : peer.report;
    const Gaps& gaps = parts.reassembler.stream(member.id).inflow.gaps();
    status.members.push_back({
        .id = member.id,
        .live = self || context.is_live(peer, now),
        .direct = self || context.is_direct(peer, now),
        .hub = report.is_hub(),
        .catching_up = report.catching_up || report.muted,
        .absent = parts.planner.floor().is_absent(member.id) && (self || context.is_live(peer, now)),
        .silent_for = self ? 0s : now - std::max({peer.reported, peer.heard, parts.started}),
        .round_trip = peer.path.round_trip(),
        .uplink = report.uplink,
        .uplink_used = report.uplink_used,
        .downlink = report.downlink,
        .downlink_used = report.downlink_used,
        .demand = report.demand,
        .fair_rate = plan.fair_rates[index_of(member.id)],
        .relay_share = parts.dispatcher.routes().share_of(member.id),
        .relayed_for = parts.relay.policer().relayed_for(member.id, now),
        .path_congested = peer.core.congested(),
        .path_mtu = context.datagram_bytes_to(member.id) + context.settings.datagram_overhead,
        .bytes_behind = gaps.known_end() - gaps.first_missing(),
        .altered_chunks = peer.misconduct.altered_chunks,
        .withheld_chunks = peer.misconduct.withheld_chunks,
        .malformed_datagrams = peer.misconduct.malformed_datagrams,
        .excess_requests = peer.misconduct.excess_requests,
        .bad_repairs = peer.misconduct.bad_repairs,
        .false_chunks = peer.misconduct.false_chunks,
        .policed = parts.relay.policer().is_policed(member.id, now),
        .overstates_capacity = peer.misconduct.overstates_capacity(now),
        .strained = peer.misconduct.is_strained(now),
        .version = parts.heartbeats.version_of(member.id),
        .wire_version = parts.heartbeats.wire_version_with(member.id),
    });
  }
  return status;
}

}  // namespace tallyrun::multicast
