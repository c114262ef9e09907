#include "multicast/parts.h"

namespace tallyrun::multicast {

Multicast::Parts::Parts(const Settings& settings, std::uint64_t seed, Instant now)
    : context{settings, seed},
      links{context, now},
      heartbeats{context, router,
                 [this](const Peer& addressee, Heartbeat& heartbeat, Instant at) {
                   const Plan& plan = planner.plan();
                   Report& report = heartbeat.report;
                   report.stream_end = own_end();
                   report.lateness = context.timing.lateness.value();
                   report.gathering = !dispatcher.dispatched_end();
                   if (report.terms) report.terms->queue = relay.queue_told(at);
                   heartbeat.planned = plan.rate * plan.share_of(addressee.id);
                   heartbeat.held_end = reassembler.stream(addressee.id).inflow.accepted();
                   replay_guard.on_sending(addressee.id, heartbeat, at);
                 },
                 now},
      planner{context, now},
      started{now},
      replan_due{now} {
  context.allowance_left = [this] {
    const auto beyond = [](std::size_t bytes, std::size_t limit) { return bytes - std::min(bytes, limit); };
    return beyond(context.settings.block_bytes_max,
                  beyond(reassembler.memory(), context.memory_for_receiving()) +
                      beyond(relay.memory(), context.memory_for_relaying()) +
                      beyond(repair_server.memory(), context.memory_for_repairs()) +
                      beyond(dispatcher.memory(), context.memory_for_sending()) + refetcher.memory());
  };
}

void Multicast::Parts::set_group(Group group, Instant now) {
  context.group = std::move(group);
  for (Peer& peer : context.peers) peer.in_group = false;
  const auto make_room = [&](MemberId member) {
    while (context.peers.size() <= index_of(member))
      context.peers.push_back({member_at(context.peers.size())});
  };
  make_room(context.self());
  for (const MemberId member : context.group.former) make_room(member);
  for (const Group::Member& member : context.group.members) {
    make_room(member.id);
    context.peer(member.id).in_group = true;
    context.peer(member.id).weight = member.weight;
  }
  router.on_group();
  replay_guard.on_group();
  heartbeats.on_group();
  reassembler.on_group(now);
  requester.on_group();
  replan_due = now;
  replan(now);
}

Offset Multicast::Parts::own_end() const {
  return dispatcher.dispatched_end().value_or(reassembler.stream(context.self()).inflow.accepted());
}

void Multicast::Parts::notice_stall(Instant now) {
  if (awake_by == kNever || now - awake_by < context.timing.given_up()) return;
  context.stalled_for = now - awake_by;
  context.stalled_at = std::exchange(awake_by, kNever);
  links.on_woken(now);
  relay.on_woken(now);
}

void Multicast::Parts::poll(Instant now) {
  notice_stall(now);
  hand_on_spliced(now);
  if (now >= std::min(replan_due, rates_due)) replan(now);
  links.poll(now);
  follow_uplink(now);
  follow_downlink(now);
  heartbeats.poll(now);
  for (const auto& [to, text] : std::exchange(messages, {}))
    router.send(to, ControlMessage::Kind::kOneOff, text, true, now);
  router.poll(now);
  relay.poll(now);
  dispatcher.poll(now);
  requester.poll(now);
  uplink.poll(links.sending_rate(now), now);
  respread.poll();
  awake_by = std::max(now, next_deadline());
}

Instant Multicast::Parts::next_deadline() const {
  if (!messages.empty() || !splicer.empty()) return kLongAgo;
  return std::min({replan_due, rates_due, links.next_deadline(), heartbeats.next_deadline(),
                   router.next_deadline(), relay.next_deadline(), dispatcher.next_deadline(),
                   requester.next_deadline(), uplink.next_deadline()});
}

}  // namespace tallyrun::multicast
