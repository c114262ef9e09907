// The parts of the multicast, and what passes between them. Nothing outside this folder sees it.
//
//   Gate -> Dispatcher --first hop--> Relay --fan-out--> Reassembler -> candidates
//                                          RepairServer <-> Requester
//   Links (measure) -> Heartbeats (tell everyone) -> Planner -> Gate, Dispatcher, Relay
#pragma once

#include "multicast/assembly/splicer.h"
#include "multicast/members/heartbeats.h"
#include "multicast/members/replay_guard.h"
#include "multicast/multicast.h"
#include "multicast/origin/gate.h"
#include "multicast/origin/respread.h"
#include "multicast/planning/links.h"
#include "multicast/repair/catch_up.h"
#include "multicast/repair/flood.h"
#include "multicast/repair/forecast.h"
#include "multicast/repair/gossip.h"
#include "multicast/repair/requester.h"
#include "multicast/uplink.h"

namespace tallyrun::multicast {

struct Multicast::Parts {
  Parts(const Settings& settings, std::uint64_t seed, Instant now);

  void set_group(Group group, Instant now);
  void notice_stall(Instant now);
  void poll(Instant now);
  Instant next_deadline() const;
  Offset own_end() const;

  // In frames_in.cpp.
  void on_datagram(const Arrival& arrival, Instant now);
  void on_chunk(const Arrival& arrival, const Chunk& chunk, Instant now);
  void hand_on_spliced(Instant now);
  void on_request(MemberId from, const Request& request, Instant now);
  void on_message(MemberId from, const ControlMessage& message, Instant now);
  void on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now);

  // In replan.cpp.
  void replan(Instant now);
  void describe_self(Instant now);

  // In reflexes.cpp.
  void follow_uplink(Instant now);
  void follow_downlink(Instant now);
  void follow_flood(Instant now);
  void judge_backlog(Instant now);
  void invite(Instant now);
  void pace_repairs(Instant now);

  Context context;
  Links links;
  ControlRouter router{context};
  ReplayGuard replay_guard{context};
  Heartbeats heartbeats;
  Planner planner;
  Relay relay{context};
  Dispatcher dispatcher{context, planner.plan(), relay};
  Gate gate{context, planner.plan(), dispatcher};
  Respread respread{context, dispatcher};
  Splicer splicer;
  Reassembler reassembler{context};
  Refetcher refetcher{context};
  Requester requester{context, reassembler, refetcher};
  RepairServer repair_server{context, reassembler};
  CatchUp catch_up;
  Flood flood;
  Forecast forecast;
  Gossip gossip{context, reassembler};
  Uplink uplink{context, dispatcher, relay, repair_server};

  // One-off messages wait here for the next poll, which knows the time.
  std::vector<std::pair<MemberId, Bytes>> messages;
  const Instant started;
  Instant replan_due;
  Instant rates_due = kNever;
  std::size_t neighbours_planned_for = 0;
  Instant awake_by = kNever;
  Instant uplink_collapsed = kLongAgo;
  Instant alarmed = kLongAgo;
  std::optional<Instant> retiring_since;
  measure::Meter live_inflow{300ms};
  std::uint64_t live_bytes = 0;
  std::uint64_t bytes_dropped_before = 0;
};

}  // namespace tallyrun::multicast
