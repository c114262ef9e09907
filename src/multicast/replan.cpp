// The slow loop: look at ourselves and at the reports, plan, and tell the parts.
#include "multicast/parts.h"
#include "multicast/planning/survey.h"

namespace tallyrun::multicast {

void Multicast::Parts::replan(Instant now) {
  const bool was_alone = context.neighbours.empty();
  survey_network(context, now);
  // While it is meeting the hubs, a newcomer has neither relays for its stream nor all that they have sent.
  const bool has_met_many = !context.report.terms && context.neighbours.size() > 2 * neighbours_planned_for;
  const bool whole = now >= replan_due || has_met_many;
  if (was_alone && !context.neighbours.empty()) {
    // Among a thousand members, waiting for our turn to tell and to ask would take many seconds.
    heartbeats.hurry_all();
    gossip.ask();
  }
  if (whole) describe_self(now);
  planner.solve_rates(now);
  if (whole) {
    planner.solve_shares(relay.planned_by_others(now), retiring_since.has_value(), now);
    reassembler.forget_hopeless(now);
    reassembler.shed(now);
    gossip.ask();
    replan_due = now + context.timing.heartbeat;
    neighbours_planned_for = context.neighbours.size();
  }
  rates_due = kNever;
  if (!flood.is_losing()) reassembler.set_patience(chunk_patience(context, now), now);
  const Plan& plan = planner.plan();
  relay.on_plan(plan.terms.capacity, context.report.terms || plan.share_of(context.self()) > 0, now);
  dispatcher.on_plan(now);
}

void Multicast::Parts::describe_self(Instant now) {
  links.describe(context.report, now);
  // A huge block is still leaving long after its client has stopped asking.
  const Rate backlog = Rate::of(static_cast<double>(dispatcher.bytes_waiting() + respread.bytes_left()), 1s);
  context.report.demand = std::max(gate.demand(now), std::min(backlog, context.settings.stream_rate_max));
  context.report.respreading = respread.is_going_round();
  follow_downlink(now);
}

}  // namespace tallyrun::multicast
