// The slow loop: look at ourselves and at the reports, plan, and tell the parts.
#include "multicast/parts.h"
#include "multicast/survey.h"

namespace tallyrun::multicast {

void Multicast::Parts::replan(Instant now) {
  const bool whole = now >= replan_due;
  const bool was_alone = context.neighbours.empty();
  survey_network(context, now);
  if (was_alone && !context.neighbours.empty()) {
    // Among a thousand members, waiting for our turn to tell and to ask would take many seconds.
    heartbeats.hurry_all();
    gossip.ask();
  }
  if (whole) describe_self(now);
  planner.solve_rates(now);
  if (whole) {
    planner.solve_shares(retiring_since.has_value(), now);
    receiver.forget_hopeless(now);
    receiver.shed(now);
    gossip.ask();
    replan_due = now + context.timing.heartbeat;
  }
  rates_due = kNever;
  receiver.set_patience(chunk_patience(context, now));
  relay.on_plan(planner.plan().terms.capacity, now);
  dispatcher.on_plan(now);
}

void Multicast::Parts::describe_self(Instant now) {
  Report& report = context.report;
  links.describe(report, now);
  report.demand = gate.demand(now);

  const Rate intake = links.intake();
  const auto backlog = static_cast<double>(requester.backlog_bytes());
  const auto memory = static_cast<double>(context.memory_for_receiving());
  const std::uint64_t dropped = context.counters.bytes_dropped_for_memory;
  const bool overflowing = dropped != std::exchange(bytes_dropped_before, dropped);
  const bool below_floor = intake < std::min(context.group.receiver_floor, planner.plan().total) * 0.9;
  const Counters& counters = context.counters;
  const std::size_t reached = context.neighbours.size();
  catch_up.update(
      {requester.backlog_bytes(), counters.chunk_bytes_received - counters.duplicate_bytes,
       receiver.room_for_live(), report.muted, reached > 0 && 2 * reached < context.group.members.size()},
      intake, context.timing.horizon, now);
  report.catching_up = catch_up.is_behind();
  report.muted = below_floor || (backlog > memory / 4 && (report.muted || overflowing));
  follow_downlink(now);
}

void Multicast::Parts::follow_downlink(Instant now) {
  Report& report = context.report;
  const Rate intake = links.intake();
  live_inflow.add_since_last(static_cast<double>(std::exchange(live_bytes, 0)), now);
  repair_inflow.add_since_last(static_cast<double>(std::exchange(repair_bytes, 0)), now);
  const Rate before = std::exchange(report.intake, catch_up.for_live(intake, repair_inflow.rate(now)));
  if (report.intake < before * 0.97 && report.intake < planner.plan().total &&
      now - alarmed > context.timing.heartbeat / 2) {
    alarmed = now;
    heartbeats.hurry_all();
  }
  requester.set_rate(std::max(intake * 0.95 - live_inflow.rate(now), intake * 0.1), now);
}

}  // namespace tallyrun::multicast
