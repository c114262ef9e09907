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

void Multicast::Parts::follow_flood(Instant now) {
  const Timing& timing = context.timing;
  if (flood.update(links.downlink().last_collapse().noticed, catch_up.is_behind(), timing.horizon, now))
    receiver.revise_patience(timing.horizon / 5, now);
  if (std::exchange(context.report.flooded, flood.wants_nothing_sent()) == context.report.flooded) return;
  alarmed = now;
  heartbeats.hurry_all();
}

void Multicast::Parts::follow_downlink(Instant now) {
  follow_flood(now);
  Report& report = context.report;
  const Rate intake = links.intake();
  live_inflow.add_since_last(static_cast<double>(std::exchange(live_bytes, 0)), now);
  repair_inflow.add_since_last(static_cast<double>(std::exchange(repair_bytes, 0)), now);
  const Rate for_live = std::min(catch_up.for_live(intake, repair_inflow.rate(now)), flood.for_live(intake));
  const Rate before = std::exchange(report.intake, for_live);
  // When our downlink binds and shrinks, its buffer cannot wait for the next heartbeats.
  if (report.intake < before * 0.97 && report.intake < planner.plan().total &&
      now - alarmed > context.timing.heartbeat / 2) {
    alarmed = now;
    heartbeats.hurry_all();
  }
  // Repairs get what the live streams leave, and always a little.
  requester.set_rate(
      std::max({intake * 0.95 - live_inflow.rate(now), intake * 0.1, flood.for_repairs(intake)}), now);
}

}  // namespace tallyrun::multicast
