// The fast loop: what a change in this node's own links cannot leave to the next plan.
#include "multicast/parts.h"

namespace tallyrun::multicast {

void Multicast::Parts::follow_uplink(Instant now) {
  const measure::Capacity::Collapse& collapse = links.uplink().last_collapse();
  const Instant news = std::max(collapse.noticed, collapse.overflowed);
  if (std::exchange(uplink_collapsed, news) == news) return;

  replan_due = now;
  replan(now);
  const bool overflowed = collapse.overflowed == news;
  dispatcher.take_back(
      relay.on_collapse(overflowed ? std::optional{links.uplink_clear_until()} : std::nullopt, now));
  for (const Peer& peer : context.peers) {
    if (peer.planned > Rate{}) heartbeats.hurry(peer.id);
  }
}

void Multicast::Parts::follow_downlink(Instant now) {
  follow_flood(now);
  // A fast link fills its memory within a few heartbeats.
  const Duration judging_interval = context.timing.heartbeat / 8;
  if (now - catch_up.updated() >= judging_interval) judge_backlog(now);
  invite(now);
  pace_repairs(now);
}

void Multicast::Parts::follow_flood(Instant now) {
  const Timing& timing = context.timing;
  if (flood.update(links.downlink().last_collapse().noticed, catch_up.is_behind(), timing.round_trip_max,
                   now))
    reassembler.revise_patience(timing.round_trip_max / 5, now);
  if (std::exchange(context.report.flooded, flood.wants_nothing_sent()) == context.report.flooded) return;
  alarmed = now;
  heartbeats.hurry_all();
}

void Multicast::Parts::judge_backlog(Instant now) {
  Report& report = context.report;
  const Rate intake = links.intake();
  const Counters& counters = context.counters;
  catch_up.update({.backlog_bytes = requester.backlog_bytes(),
                   .received_bytes = counters.chunk_bytes_received - counters.duplicate_bytes,
                   .room_bytes = reassembler.room_for_live(),
                   .muted = report.muted,
                   .reaches_few = context.reaches_few},
                  intake, context.timing.round_trip_max, now);
  report.catching_up = catch_up.is_behind();

  // Live chunks that we could not keep would only take the downlink from the repairs.
  const std::uint64_t dropped = counters.bytes_dropped_for_memory;
  const bool overflowing = dropped != std::exchange(bytes_dropped_before, dropped);
  const bool far_behind = requester.backlog_bytes() > context.memory_for_receiving() / 4 &&
                          reassembler.bytes_surely_behind(now) > context.memory_for_receiving() / 16;
  const bool below_floor = planner.floor().is_absent(context.self());
  const bool muted = below_floor || (far_behind && (report.muted || overflowing));
  if (std::exchange(report.muted, muted) != muted) heartbeats.hurry_all();
}

// Tells the origins how much of the downlink is theirs.
void Multicast::Parts::invite(Instant now) {
  Report& report = context.report;
  const Rate intake = links.intake();
  const Rate for_live = std::min(catch_up.for_live(intake, requester.asking(now)), flood.for_live(intake));
  const Rate before = std::exchange(report.intake, for_live);
  report.reserved = std::min(intake, for_live / CatchUp::kLiveShareMin) - for_live;
  // When our downlink binds and shrinks, its buffer cannot wait for the next heartbeats.
  if (report.intake < before * 0.97 && report.intake < planner.plan().total &&
      now - alarmed > context.timing.heartbeat / 2) {
    alarmed = now;
    heartbeats.hurry_all();
  }
}

// Repairs get what the live streams will leave, and always a little.
void Multicast::Parts::pace_repairs(Instant now) {
  const Report& report = context.report;
  const Plan& plan = planner.plan();
  const Duration round_trip_max = context.timing.round_trip_max;
  const Rate invited = report.muted ? Rate{} : std::min(report.intake, plan.total - plan.rate);
  forecast.on_invited(invited, 3 * round_trip_max, now);
  live_inflow.add_since_last(static_cast<double>(std::exchange(live_bytes, 0)), now);

  // The origins' old rates last for a round trip, and their relays' queues.
  const Duration slowing = round_trip_max + context.timing.relay_queue_target();
  const Duration answering =
      context.neighbours.empty() ? 0s : context.peer(context.neighbours.front()).path.round_trip();
  const Rate live = forecast.live(live_inflow.rate(now), slowing - answering, now);
  const Rate intake = links.intake();
  requester.set_rate(std::max({intake * CatchUp::kUse - live, intake * 0.1, flood.for_repairs(intake)}), now);
}

}  // namespace tallyrun::multicast
