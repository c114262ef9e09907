#include "multicast/uplink.h"

#include "multicast/repair/holders.h"

namespace tallyrun::multicast {

// It may bring work. A relay whose queue is short has most of its work waiting in the socket.
void Uplink::on_datagram(Instant arrived) {
  wanted_since_ = std::min(wanted_since_, arrived + context_.timing.host.gather);
}

// A lone pause is no habit of the host, and does not count.
void Uplink::count_time_lost(Instant now) {
  const Instant idle_since = std::min(now, std::max(wanted_since_, pacer_.clear_at()));
  outbox_.counters.uplink_time_lost +=
      std::max<Duration>(context_.waking_time_since(idle_since, now) - context_.timing.uplink_credit(), 0s);
}

void Uplink::poll(Rate rate, Instant now) {
  const Duration credit = context_.timing.uplink_credit();
  pacer_.set_rate(rate, credit, now);
  repair_share_.set_rate(rate * kRepairShare, credit, now);
  const Duration queue_target = context_.timing.relay_queue_target() + context_.timing.step_of_hubs;
  laggards_share_.poll(repairs_.muted_clients() > 1 && relay_.state(now).queue > queue_target, rate, credit,
                       context_.timing, now);
  control_share_.set_rate(rate / 2, context_.timing.heartbeat, now);
  send_control(now);
  while (pacer_.debt(now) <= 0 && send_data(now)) continue;
  const bool has_backlog = relay_.has_train() || repairs_.has_train() || dispatcher_.train_due() <= now;
  wanted_since_ = has_backlog ? now : kNever;
}

void Uplink::send_control(Instant now) {
  for (auto& [to, train] : outbox_.control) {
    if (!context_.knows(to)) continue;
    const double bytes = send_with_votes(train.finish_for(to), outbox_.counters.control_bytes_sent, now);
    // Control counts against at most half of the rate. If it could stop all data, too low an estimate of the
    // link
    // would never be tested, and never rise.
    if (control_share_.debt(now) <= 0) {
      control_share_.charge(bytes, now);
    } else {
      pacer_.charge(-bytes, now);
    }
  }
  outbox_.control.clear();
  for (Train& probe : std::exchange(outbox_.mtu_probes, {})) {
    outbox_.counters.control_bytes_sent += cost_of(probe);
    send(std::move(probe), now);
  }
}

bool Uplink::send_data(Instant now) {
  using enum RepairServer::For;
  Counters& counters = outbox_.counters;
  const RepairServer::For ahead = laggards_share_.must_wait(now) ? kUnmuted : kAnyone;
  const bool are_any_ahead = repairs_.has_train(ahead);
  if (!are_any_ahead || repair_share_.debt(now) > 0) {
    // First hops get only a little ahead of a round that waits. If it stopped halfway, those who have had it
    // would tell the rest, who would take it for lost.
    if (!relay_.has_train()) lead_over_round_ = 0;
    const bool yield = lead_over_round_ > pacer_.rate().bytes_in(context_.timing.reordering());
    if (std::optional<Train> train = yield ? std::nullopt : dispatcher_.next_train(now)) {
      lead_over_round_ +=
          first_hop_weight() * send_with_votes(std::move(*train), counters.first_hop_bytes_sent, now);
      return true;
    }
    if (std::optional<Train> train = relay_.next_train(now)) {
      lead_over_round_ -= send_with_votes(std::move(*train), counters.fan_out_bytes_sent, now);
      if (!relay_.is_in_round()) lead_over_round_ = 0;
      return true;
    }
  }
  if (!repairs_.has_train()) return false;
  const double bytes =
      send_with_votes(repairs_.next_train(are_any_ahead ? ahead : kAnyone), counters.repair_bytes_sent, now);
  laggards_share_.on_sent(bytes, now);
  if (repair_share_.debt(now) <= 0) repair_share_.charge(bytes, now);
  return true;
}

// Beside a waiting round, first hops get half of the link, or as much more as our stream needs. Others can
// relay in our place, but nobody else can send that. See journal/narrow-origins.md.
double Uplink::first_hop_weight() const {
  constexpr double kOwnPartMin = 0.5, kOwnPartMax = 0.9;
  const double own = std::clamp(dispatcher_.rate_planned() / context_.efficiency() / pacer_.rate(),
                                kOwnPartMin, kOwnPartMax);
  return (1 - own) / own;
}

// Votes count as control, which the plan leaves room for.
double Uplink::send_with_votes(Train train, std::uint64_t& counter, Instant now) {
  const std::size_t bytes = cost_of(train);
  if (context_.knows(train.to)) votes_.ride(train, now);
  counter += bytes;
  outbox_.counters.control_bytes_sent += cost_of(train) - bytes;
  send(std::move(train), now);
  return static_cast<double>(bytes);
}

void Uplink::send(Train train, Instant now) {
  pacer_.charge(static_cast<double>(cost_of(train)), now);
  if (!context_.knows(train.to)) return;
  mtus_.on_sent(train, now);
  outbox_.actions.trains.push_back(std::move(train));
}

std::size_t Uplink::cost_of(const Train& train) const {
  return train.datagrams.size() + train.count() * context_.settings.datagram_overhead;
}

Instant Uplink::next_deadline() const {
  if (!outbox_.control.empty() || !outbox_.mtu_probes.empty()) return kLongAgo;
  const Instant work = relay_.has_train() || repairs_.has_train() ? kLongAgo : dispatcher_.train_due();
  // A little later, since rounding could leave a trace of debt at the very moment.
  return work == kNever ? kNever : std::max(work, pacer_.clear_at() + 1us);
}

}  // namespace tallyrun::multicast
