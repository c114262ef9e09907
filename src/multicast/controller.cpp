#include "multicast/controller.h"

#include "multicast/planning/leeway.h"
#include "multicast/planning/survey.h"

namespace tallyrun::multicast {

void Controller::poll(Instant now) {
  if (now >= next_deadline()) replan(now);
  parts_.links.poll(now);
  follow_uplink(now);
  follow_downlink(now);
  renew_report(now);
}

void Controller::renew_report(Instant now) {
  const LinkReport& links = parts_.links.figures();
  const RelayPlan& relaying = parts_.relay_planner.plan();
  RelayTerms terms = relaying.terms;
  terms.queue = parts_.relay.queue_smoothed(now);
  terms.penalty = parts_.relay.penalty(now);
  parts_.context.report = {.uplink = links.uplink,
                           .uplink_used = links.uplink_used,
                           .downlink = links.downlink,
                           .downlink_used = links.downlink_used,
                           .output = links.output,
                           .intake = downlink_.intake,
                           .demand = demand_,
                           .reserved = downlink_.reserved,
                           .stream_end = parts_.own_end(),
                           .round_trip_farthest = round_trip_farthest_,
                           .lateness = context_.timing.lateness.value(),
                           .terms = relaying.is_hub ? std::optional{terms} : std::nullopt,
                           .catching_up = downlink_.catching_up,
                           .muted = downlink_.muted,
                           .gathering = !parts_.dispatcher.dispatched_end(),
                           .respreading = respreading_,
                           .flooded = downlink_.flooded,
                           .stranded = relaying.stranded,
                           .meeting = relaying.meeting,
                           .sees_loss = links.sees_loss,
                           .downlink_congested = links.downlink_congested,
                           .sees_heavy_loss = links.sees_heavy_loss};
}

void Controller::replan_now(Instant now) {
  replan_due_ = now;
  replan(now);
}

// Everything once a heartbeat. In between, only the rates, when a report cannot wait.
void Controller::replan(Instant now) {
  survey(now);
  // A member that is no hub meets the hubs one by one, and should not wait a long heartbeat to use them.
  const bool has_met_many =
      !context_.report.is_hub() && context_.neighbours.size() > 2 * neighbours_planned_for_;
  const bool whole = now >= replan_due_ || has_met_many;
  if (whole) take_measurements(now);
  renew_report(now);
  parts_.planner.solve(now);
  if (whole) {
    parts_.relay_planner.solve(parts_.relay.planned_by_others(now), parts_.dispatcher.block_bytes_usual(),
                               retiring_since_.has_value(), now);
    renew_report(now);
    parts_.reassembler.forget_hopeless(now);
    parts_.reassembler.shed(now);
    parts_.gossip.ask();
    replan_due_ = now + context_.timing.heartbeat;
    neighbours_planned_for_ = context_.neighbours.size();
  }
  rates_due_ = kNever;
  if (!flood_.is_losing()) parts_.reassembler.set_patience(chunk_patience(context_, now), now);
  const RelayPlan& relaying = parts_.relay_planner.plan();
  parts_.relay.on_plan(parts_.planner.plan().relay_capacity,
                       relaying.is_hub || relaying.share_of(context_.self()) > 0,
                       /*for_others=*/relaying.is_hub && !relaying.meeting, now);
  parts_.dispatcher.on_plan(now);
}

void Controller::survey(Instant now) {
  NetworkSurvey found = survey_network(context_, now);
  Context& context = parts_.context;
  const bool was_alone = std::exchange(context.neighbours, std::move(found.neighbours)).empty();
  context.reaches_few = found.reaches_few;
  context.timing.round_trip_max = found.round_trip_max;
  context.timing.heartbeat = found.heartbeat;
  round_trip_farthest_ = found.round_trip_farthest;
  if (!was_alone || context.neighbours.empty()) return;
  // Among a thousand members, waiting for our turn to tell and to ask would take many seconds.
  parts_.heartbeats.hurry_all();
  parts_.gossip.ask();
}

void Controller::take_measurements(Instant now) {
  Links& links = parts_.links;
  links.take_figures(now);
  allow_for_lateness(parts_.context.timing, links.uplink_buffer(), links.figures().downlink);
  // A huge block is still leaving long after its client has stopped asking, and should be gone in a second.
  const auto unsent = static_cast<double>(parts_.dispatcher.bytes_waiting() + parts_.respread.bytes_left());
  demand_ =
      std::max(parts_.gate.demand(now), std::min(Rate::of(unsent, 1s), context_.settings.stream_rate_max));
  respreading_ = parts_.respread.is_going_round();
  downlink_.intake = links.intake();
  follow_downlink(now);
}

// A downlink that limits the origins cannot wait for the next plan, nor a member that has just come back.
void Controller::on_report(const Peer& peer, const Report& report, Instant now) {
  constexpr double kNearlyLimiting = 1.1;
  const bool limits = report.intake < parts_.planner.plan().total * kNearlyLimiting;
  if (!context_.is_live(peer, now) || (limits && report.intake != peer.report.intake))
    rates_due_ = std::min(rates_due_, now + context_.timing.rate_news_batching());
}

void Controller::retire(Instant now) {
  if (retiring_since_) return;
  retiring_since_ = replan_due_ = now;
  parts_.heartbeats.hurry_all();
}

void Controller::notice_stall(Instant now) {
  if (awake_by_ == kNever || now - awake_by_ < context_.timing.given_up()) return;
  parts_.context.stalled_for = now - awake_by_;
  parts_.context.stalled_at = std::exchange(awake_by_, kNever);
  parts_.links.on_woken(now);
  parts_.relay.on_woken(now);
}

// When the uplink collapses: plan on its new capacity, give back the chunks that it cannot carry, and tell
// the origins that use our relay. This happens again if its buffer then overflows.
void Controller::follow_uplink(Instant now) {
  const measure::Capacity::Collapse& collapse = parts_.links.uplink().last_collapse();
  const Instant news = std::max(collapse.noticed, collapse.overflowed);
  if (std::exchange(uplink_collapsed_, news) == news) return;

  replan_now(now);
  const auto dropping =
      collapse.overflowed == news ? std::optional{parts_.links.uplink_clear_until()} : std::nullopt;
  parts_.dispatcher.take_back(parts_.relay.on_collapse(dropping, now));
  for (const Peer& peer : context_.peers) {
    if (peer.planned > Rate{}) parts_.heartbeats.hurry(peer.id);
  }
}

void Controller::follow_downlink(Instant now) {
  follow_flood(now);
  // A fast link fills its memory within a few heartbeats.
  const Duration judging_interval = context_.timing.heartbeat / 8;
  if (now - catch_up_.updated() >= judging_interval) judge_backlog(now);
  invite(now);
  pace_repairs(now);
  parts_.requester.set_downlink_queue(parts_.links.downlink_queue());
}

void Controller::follow_flood(Instant now) {
  const Timing& timing = context_.timing;
  if (flood_.update(parts_.links.downlink().last_collapse().noticed, catch_up_.is_behind(),
                    timing.round_trip_max, now))
    parts_.reassembler.revise_patience(timing.round_trip_max / 5, now);
  if (std::exchange(downlink_.flooded, flood_.wants_nothing_sent()) == downlink_.flooded) return;
  alarmed_ = now;
  parts_.heartbeats.hurry_all();
}

void Controller::judge_backlog(Instant now) {
  const Rate intake = parts_.links.intake();
  const Counters& counters = parts_.outbox.counters;
  catch_up_.update({.backlog_bytes = parts_.requester.backlog_bytes(),
                    .received_bytes = counters.chunk_bytes_received - counters.duplicate_bytes,
                    .room_bytes = parts_.reassembler.room_for_live(),
                    .muted = downlink_.muted,
                    .reaches_few = context_.reaches_few},
                   intake, context_.timing.round_trip_max, now);
  downlink_.catching_up = catch_up_.is_behind();

  // Live chunks that we could not keep would only take the downlink from the repairs.
  const std::uint64_t dropped = counters.bytes_dropped_for_memory;
  const bool overflowing = dropped != std::exchange(bytes_dropped_before_, dropped);
  const bool far_behind = parts_.requester.backlog_bytes() > context_.memory_for_receiving() / 4 &&
                          parts_.reassembler.bytes_surely_behind(now) > context_.memory_for_receiving() / 16;
  const bool below_floor = parts_.planner.floor().is_absent(context_.self());
  const bool muted = below_floor || (far_behind && (downlink_.muted || overflowing));
  if (std::exchange(downlink_.muted, muted) != muted) parts_.heartbeats.hurry_all();
}

// Tells the origins how much of the downlink is theirs.
void Controller::invite(Instant now) {
  const Rate intake = parts_.links.intake();
  const Rate for_live =
      std::min(catch_up_.for_live(intake, parts_.requester.asking(now)), flood_.for_live(intake));
  const Rate before = std::exchange(downlink_.intake, for_live);
  downlink_.reserved = std::min(intake, for_live / CatchUp::kLiveShareMin) - for_live;
  // When our downlink binds and shrinks, its buffer cannot wait for the next heartbeats.
  if (downlink_.intake < before * 0.97 && downlink_.intake < parts_.planner.plan().total &&
      now - alarmed_ > context_.timing.heartbeat / 2) {
    alarmed_ = now;
    parts_.heartbeats.hurry_all();
  }
}

// Repairs get what the live streams will leave, and always a little.
void Controller::pace_repairs(Instant now) {
  const Plan& plan = parts_.planner.plan();
  const Duration round_trip_max = context_.timing.round_trip_max;
  const Rate invited = downlink_.muted ? Rate{} : std::min(downlink_.intake, plan.total - plan.rate);
  forecast_.on_invited(invited, 3 * round_trip_max, now);
  live_inflow_.add_since_last(static_cast<double>(std::exchange(live_bytes_, 0)), now);

  // The origins' old rates last for a round trip, and their relays' queues.
  const Duration slowing = round_trip_max + context_.timing.relay_queue_target();
  const Duration answering =
      context_.neighbours.empty() ? 0s : context_.peer(context_.neighbours.front()).path.round_trip();
  const Rate live = forecast_.live(live_inflow_.rate(now), slowing - answering, now);
  const Rate intake = parts_.links.intake();
  parts_.requester.set_rate(
      std::max({intake * CatchUp::kUse - live, intake * 0.1, flood_.for_repairs(intake)}), now);
}

}  // namespace tallyrun::multicast
