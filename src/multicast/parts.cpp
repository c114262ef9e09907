#include "multicast/parts.h"

namespace tallyrun::multicast {

Parts::Parts(const Settings& settings, std::uint64_t seed, Instant now)
    : started{now},
      context{settings},
      random{seed},
      heartbeats{context,
                 router,
                 outbox,
                 random,
                 [this](const Peer& addressee, Heartbeat& heartbeat, Instant at) {
                   heartbeat.held_end = reassembler.stream(addressee.id).inflow.accepted();
                   mtu_discovery.report_to(addressee.id, heartbeat);
                   heartbeat.follows = lazy_push.follows(addressee.id);
                   heartbeat.uplink_recalled = links.uplink_recalled(addressee, at);
                   atlas.tell(addressee.id, heartbeat);
                   replay_guard.on_sending(addressee.id, heartbeat, at);
                   vote_sender.on_heartbeat_sent(addressee.id);
                 },
                 now} {
  context.allowance_left = [this] {
    const auto beyond = [](std::size_t bytes, std::size_t limit) { return bytes - std::min(bytes, limit); };
    return beyond(context.settings.block_bytes_max,
                  beyond(reassembler.memory(), context.memory_for_receiving()) +
                      beyond(relay.memory(), context.memory_for_relaying()) +
                      beyond(repair_server.memory(), context.memory_for_repairs()) +
                      beyond(dispatcher.memory(), context.memory_for_sending()) + refetcher.memory());
  };
}

void Parts::set_group(Group group, Instant now) {
  context.set_group(std::move(group));
  former_members.set_group(context.group);
  router.on_group();
  replay_guard.on_group();
  vote_sender.on_group();
  heartbeats.on_group();
  atlas.on_group();
  reassembler.on_group(now);
  requester.on_group();
}

Offset Parts::own_end() const {
  return dispatcher.dispatched_end().value_or(reassembler.stream(context.self()).inflow.accepted());
}

}  // namespace tallyrun::multicast
