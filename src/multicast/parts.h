// The parts of the multicast, wired together. Nothing outside this folder sees it.
//
//   Gate -> Dispatcher --first hop--> Relay --fan-out--> Reassembler -> candidates
//                                          RepairServer <-> Requester
//   Links (measure) -> Heartbeats (tell everyone) -> Planner, RelayPlanner -> Gate, Dispatcher, Relay
#pragma once

#include "multicast/assembly/parity_decoder.h"
#include "multicast/coalescer.h"
#include "multicast/members/former_members.h"
#include "multicast/members/heartbeats.h"
#include "multicast/members/mtu_discovery.h"
#include "multicast/members/replay_guard.h"
#include "multicast/members/vote_sender.h"
#include "multicast/origin/gate.h"
#include "multicast/origin/respread.h"
#include "multicast/planning/atlas.h"
#include "multicast/planning/host_controller.h"
#include "multicast/planning/links.h"
#include "multicast/repair/downlink_budget.h"
#include "multicast/repair/gossip.h"
#include "multicast/repair/lazy_push.h"
#include "multicast/repair/requester.h"
#include "multicast/uplink.h"

namespace tallyrun::multicast {

struct Parts {
  Parts(const Settings& settings, std::uint64_t seed, Instant now);

  void set_group(Group group, Instant now);
  // How far our own stream is on its way.
  Offset own_end() const;

  const Instant started;
  Context context;
  Random random;
  Outbox outbox{context.datagram_bytes_safe};
  Conduct conduct{context, context.peers};

  HostController host{context};
  Coalescer coalescer{outbox.actions};
  Links links{context, outbox, conduct, started};
  MtuDiscovery mtu_discovery{context, context.peers, outbox};
  ControlRouter router{context, outbox, conduct, random};
  FormerMembers former_members{context.datagram_bytes_safe};
  ReplayGuard replay_guard{context};
  VoteSender vote_sender{context, router};
  Heartbeats heartbeats;
  Atlas atlas{context};
  Planner planner{context, started};
  RelayPlanner relay_planner{context, planner.plan(), outbox.retries, random};
  Relay relay{context, outbox, random};
  Dispatcher dispatcher{context, planner.plan(), relay_planner.plan(), relay, outbox, conduct, random};
  Gate gate{context, planner.plan(), dispatcher, random};
  Respread respread{context, dispatcher};
  Reassembler reassembler{context, outbox, conduct};
  ParityDecoder parity{context, reassembler};
  DownlinkBudget budget;
  Refetcher refetcher{context, outbox};
  Requester requester{context, reassembler, refetcher, outbox, random};
  RepairServer repair_server{context, reassembler, outbox, conduct};
  Gossip gossip{context, reassembler, outbox, random};
  LazyPush lazy_push{context, reassembler, relay, outbox};
  Uplink uplink{context, outbox, dispatcher, relay, repair_server, mtu_discovery, vote_sender};
};

Status status_of(const Parts& parts, Instant now);

}  // namespace tallyrun::multicast
