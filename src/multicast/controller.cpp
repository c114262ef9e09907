#include "multicast/controller.h"

#include "multicast/planning/survey.h"
#include "multicast/repair/laggards.h"

namespace tallyrun::multicast {

void Controller::poll(Instant now) {
  follow_host(now);
  if (now >= next_deadline()) replan(now);
  follow_lineup(now);
  parts_.links.poll(now);
  follow_uplink(now);
  follow_downlink(now);
  renew_report(now);
}

void Controller::renew_report(Instant now) {
  const LinkReport& links = parts_.links.figures();
  const RelayPlan& relaying = parts_.relay_planner.plan();
  const DownlinkBudget::Decision& downlink = parts_.budget.decision();
  // A queue that was too short to give a reading still shows that the limit is near.
  const auto is_untried = [&](const measure::Capacity& link) {
    return link.is_starting() && now - link.congested_at() > context_.timing.sanction();
  };
  const Leeway& host = context_.timing.host;
  const RelayState relay = parts_.relay.state(now);
  const RelayTerms terms{relaying.offered, relay.queue, parts_.relay.penalty(now), relay.load};
  parts_.context.report = {
      .uplink = links.uplink,
      .uplink_used = links.uplink_used,
      .downlink = links.downlink,
      .downlink_used = links.downlink_used,
      .output = links.output * uplink_affordable(),
      .intake = parts_.links.is_first_guess() ? kUnlimited : downlink.live,
      .demand = demand_,
      .checks = context_.settings.processor.checks_at(links.downlink),
      .stream_end = parts_.own_end(),
      .round_trip_farthest = round_trip_farthest_,
      .lateness = host.lateness + (relaying.is_hub ? 0s : host.gather),
      .terms = relaying.is_hub ? std::optional{terms} : std::nullopt,
      .place = parts_.planner.lineup().own_place(),
      .progress = progress_,
      .intake_limit = downlink.reason,
      .catching_up = downlink.behind,
      .muted = downlink.muted,
      .gathering = !parts_.dispatcher.dispatched_end(),
      .respreading = respreading_,
      .flooded = downlink.flooded,
      .stranded = relaying.stranded,
      .overdue = overdue_,
      .awaits_votes = awaits_votes_,
      .meeting = relaying.meeting,
      .is_ahead = parts_.atlas.is_ahead(),
      .sees_loss = links.sees_loss,
      .downlink_congested = links.downlink_congested,
      .output_untried = is_untried(parts_.links.uplink()) && uplink_affordable() == 1,
      .intake_untried = is_untried(parts_.links.downlink()) && downlink.reason == IntakeLimit::kLink};
}

void Controller::replan_now(Instant now) {
  replan_due_ = now;
  replan(now);
}

// Everything once a heartbeat. In between, only the rates, when a report cannot wait.
void Controller::replan(Instant now) {
  survey(now);
  parts_.links.learn_from_peers(now);
  // A member that is no hub meets the hubs one by one, and should not wait a long heartbeat to use them.
  const bool has_met_many =
      !context_.report.is_hub() && context_.neighbours.size() > 2 * neighbours_planned_for_;
  const bool whole = now >= replan_due_ || has_met_many;
  if (whole) take_measurements(now);
  renew_report(now);
  parts_.planner.solve(now);
  if (whole) {
    parts_.atlas.on_plan(parts_.planner.plan().contended, now);
    parts_.context.pivots = parts_.atlas.pivots();
    parts_.context.to_commit = parts_.atlas.times_to_commit();
    parts_.relay_planner.solve(retiring_since_.has_value(), now);
    renew_report(now);
    parts_.reassembler.forget_hopeless(now);
    parts_.reassembler.judge_accused(now);
    parts_.respread.on_plan(parts_.own_end(), now);
    parts_.gossip.ask();
    parts_.lazy_push.on_plan(now);
    replan_due_ = now + context_.timing.heartbeat;
    neighbours_planned_for_ = context_.neighbours.size();
  }
  rates_due_ = kNever;
  const DownlinkBudget::Decision& downlink = parts_.budget.decision();
  const Duration patience =
      downlink.left_out ? context_.timing.collapse_patience() : chunk_patience(context_, now);
  if (!downlink.losing) parts_.reassembler.set_patience(patience, now);
  const RelayPlan& relaying = parts_.relay_planner.plan();
  parts_.relay.on_plan(parts_.planner.plan().relay_capacity, /*meets_everyone=*/relaying.is_hub,
                       /*for_others=*/relaying.is_hub && !relaying.meeting, now);
  parts_.dispatcher.on_plan(now);
}

void Controller::survey(Instant now) {
  NetworkSurvey found = survey_network(context_, now);
  Context& context = parts_.context;
  const bool was_alone = std::exchange(context.neighbours, std::move(found.neighbours)).empty();
  context.reaches_few = found.reaches_few;
  context.datagram_bytes = found.datagram_bytes;
  context.timing.round_trip_max = found.round_trip_max;
  context.timing.heartbeat = found.heartbeat;
  context.timing.lateness_of_hubs = found.lateness_of_hubs;
  context.timing.step_of_hubs = found.step_of_hubs;
  round_trip_farthest_ = found.round_trip_farthest;
  if (!was_alone || context.neighbours.empty()) return;
  // Among a thousand members, waiting for our turn to tell and to ask would take many seconds.
  parts_.heartbeats.hurry_all();
  parts_.gossip.ask();
}

void Controller::take_measurements(Instant now) {
  Links& links = parts_.links;
  links.take_figures(now);
  parts_.host.judge(parts_.outbox.counters.chunk_bytes_received, parts_.outbox.counters.bytes_sent(), now);
  parts_.context.timing.overtaking = links.overtaking(now);
  // A huge block is still leaving long after its client has stopped asking, and should be gone in a second.
  const auto unsent = static_cast<double>(parts_.dispatcher.bytes_waiting() + parts_.respread.bytes_left());
  demand_ =
      std::max(parts_.gate.demand(now), std::min(Rate::of(unsent, 1s), context_.settings.stream_rate_max));
  respreading_ = parts_.respread.is_going_round();
  follow_downlink(now);
}

// A downlink that limits the origins cannot wait for the next plan, nor a member that has just come back.
void Controller::on_report(const Peer& peer, const Report& report, Instant now) {
  constexpr double kNearlyLimiting = 1.1;
  const bool limits = report.intake < parts_.planner.plan().total * kNearlyLimiting;
  constexpr double kCostPerMember = 0.1;  // of solving the rates
  const bool is_news = !context_.is_live(peer, now) || (limits && report.intake != peer.report.intake) ||
                       (parts_.planner.lineup().anyone_waits() && report.place != peer.report.place);
  if (is_news && rates_due_ == kNever &&
      parts_.outbox.retries.spend(kCostPerMember * static_cast<double>(context_.peers.size()), now))
    rates_due_ = now + context_.timing.rate_news_batching();
}

void Controller::set_awaits_votes(bool awaits) {
  if (std::exchange(awaits_votes_, awaits && !is_small(context_)) || !awaits_votes_) return;
  for (const Group::Member& member : context_.group.members) {
    if (member.votes) parts_.heartbeats.hurry(member.id);
  }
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

void Controller::follow_host(Instant now) {
  if (!parts_.host.poll(parts_.links.may_be_shallow(now), now)) return;
  parts_.context.timing.host = parts_.host.leeway();
  RetryBudget& retries = parts_.outbox.retries;
  retries.set_rate(parts_.host.retry_rate(), now);
  const std::uint64_t duplicates = parts_.outbox.counters.duplicate_bytes;
  const double wasted = static_cast<double>(duplicates - std::exchange(duplicate_bytes_, duplicates)) /
                        context_.datagram_payload();
  retries.settle(wasted, now);
  parts_.requester.set_host(parts_.host.retry_rate());
}

// The host's limit spares our own stream, whose fair rate is for the plan to lower. Nor may it make one
// datagram take longer to reach everybody than a relay's queue should, which would only add delay.
double Controller::uplink_affordable() const {
  constexpr double kOwnHeadroom = 1.3;
  const LinkReport& links = parts_.links.figures();
  if (parts_.host.output() >= links.uplink) return 1;
  const Plan& plan = parts_.planner.plan();
  const Rate fan_out = Rate::of(context_.datagram_payload() * static_cast<double>(plan.copies),
                                context_.timing.relay_queue_target());
  const Rate needed = std::max(plan.rate * kOwnHeadroom, fan_out);
  return std::min(1.0, std::max(parts_.host.output() / links.uplink, needed / links.output));
}

// While somebody waits, the network would idle until the next heartbeats told of a block's end.
void Controller::follow_lineup(Instant now) {
  if (!parts_.planner.lineup().follow(parts_.respread.stuck_tail(), parts_.dispatcher.next_block(), now))
    return;
  replan(now);
  parts_.heartbeats.hurry_all();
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
    if (peer.in_group && parts_.relay.policer().relayed_for(peer.id, now) > Rate{})
      parts_.heartbeats.hurry(peer.id);
  }
}

void Controller::follow_downlink(Instant now) {
  const Timing& timing = context_.timing;
  const Links& links = parts_.links;
  DownlinkBudget& budget = parts_.budget;
  const Instant collapsed = links.downlink().last_collapse().noticed;
  if (std::exchange(downlink_collapsed_, collapsed) != collapsed)
    parts_.reassembler.revise_patience(timing.collapse_patience(), now);
  if (now >= budget.backlog_due(timing)) {
    progress_ = progress_of(context_, parts_.reassembler, parts_.own_end());
    budget.judge_backlog(backlog(now), std::min(links.intake(), parts_.host.intake()), timing, now);
  }

  const Duration nearest =
      context_.neighbours.empty() ? 0s : context_.peer(context_.neighbours.front()).path.round_trip();
  const DownlinkBudget::Decision& decision = budget.decide({.link = links.intake(),
                                                            .host = parts_.host.intake(),
                                                            .collapsed = collapsed,
                                                            .congested = links.downlink().congested_at(),
                                                            .planned = parts_.planner.plan().total,
                                                            .planned_own = parts_.planner.plan().rate,
                                                            .floor = parts_.planner.floor().rate(),
                                                            .asking = parts_.requester.asking(now),
                                                            .answer_time = nearest},
                                                           timing, now);
  if (decision.urgent) parts_.heartbeats.hurry_all();
  parts_.requester.set_downlink(decision.repairs, links.downlink_queue(), now);
}

DownlinkBudget::Backlog Controller::backlog(Instant now) const {
  const Counters& counters = parts_.outbox.counters;
  return {.bytes = parts_.requester.backlog_bytes(),
          .lag = lag_of(context_, now),
          .has_just_returned = now - parts_.planner.plan().isolated_at < context_.timing.settling(),
          .room_bytes = parts_.reassembler.room_for_live(),
          .outgrows_memory = parts_.reassembler.is_outgrown_by(parts_.requester.backlog_bytes(), now),
          .below_floor = parts_.planner.floor().is_absent(context_.self()),
          .reaches_few = context_.reaches_few,
          .received_bytes = counters.chunk_bytes_received - counters.duplicate_bytes,
          .dropped_bytes = counters.bytes_dropped_for_memory};
}

}  // namespace tallyrun::multicast
