#include "multicast/dispatcher.h"

#include <cmath>

namespace tallyrun::multicast {
namespace {

// A first hop's header is longer than a fan-out's by its ticket.
constexpr double kTicketBytes = 8;
// How far apart a busy caller's polls may be.
constexpr Duration kPollInterval = 2ms;
constexpr int kRelaysTriedMax = 4;

// How a relay's queue scales our grant. In the exponent, the loop's gain does not depend on how far the
// plan is off; over two round trips, it does not oscillate. A swing that one of our own blocks explains
// is answered more gently, or the relay would stand idle between large blocks.
double correction(Duration queue, Duration round_trip, Duration block_time, const Timing& timing) {
  const Duration response = std::max(timing.horizon * 2 / 3, 2 * round_trip);
  const Duration excess = queue - timing.relay_queue_target();
  const Duration explained = std::min(excess, block_time);
  return std::exp(
      -std::min(6.0, ratio(explained, response + 2 * block_time) + ratio(excess - explained, response)));
}

}  // namespace

void Dispatcher::on_plan(Instant now) {
  std::erase_if(routes_, [&](auto& route) {
    return route.first != context_.self() && plan_.share_of(route.first) == 0;
  });
  routes_[context_.self()].share = 0;
  for (const plan::RelayShare& share : plan_.shares) routes_[share.relay].share = share.fraction;
  audit_.poll(now);
  update_grants(now);
}

Duration Dispatcher::queue_of(MemberId relay, Instant now) const {
  return relay == context_.self() ? own_relay_.queue_smoothed(now) : context_.peer(relay).relay_queue;
}

void Dispatcher::update_grants(Instant now) {
  const Timing& timing = context_.timing;
  const Duration block_time =
      std::min(plan_.allowance.time_for(context_.block_bytes_usual), 2 * timing.horizon);
  Rate granted;
  Rate capacity;
  const auto grant = [&](MemberId id, Route& route, const RelayTerms& terms, double share) {
    const Peer& relay = context_.peer(id);
    const Duration round_trip_max = (id == context_.self() ? context_.report : relay.report).round_trip_max;
    // Until a relay has heard that we want more, we take only some of what it has left: others do too.
    const double part = share / std::max(terms.pressure, 0.01);
    const Rate unclaimed =
        terms.capacity * std::max((1 - terms.pressure) * (id == context_.self() ? 0.7 : 0.3), 0.05);
    const Rate ours =
        std::min({plan_.allowance * part, plan_.rate_announced * part + unclaimed, terms.capacity});
    route.capacity = terms.capacity;
    route.distance = (relay.path.round_trip() + round_trip_max) / 2 +
                     terms.capacity.time_for(context_.datagram_payload()) + terms.price;
    route.backlog.set_rate(ours * correction(queue_of(id, now), relay.path.round_trip(), block_time, timing),
                           0s, now);
    granted += route.backlog.rate();
    capacity += terms.capacity;
  };
  for (auto& [id, route] : routes_) {
    const Peer& relay = context_.peer(id);
    const auto lane = lanes_.find(id);
    route.usable = id != context_.self() && context_.is_direct(relay, now) && relay.report.terms &&
                   relay.report.terms->spare > Rate{} &&
                   (lane == lanes_.end() || !lane->second.suspected(relay));
    if (route.usable) grant(id, route, *relay.report.terms, route.share);
  }
  Route& direct = routes_[context_.self()];
  direct.usable = true;
  grant(context_.self(), direct, plan_.terms, capacity > Rate{} ? direct.share : 1);

  rate_ = std::min(granted, plan_.ceiling);
  granted_ = now;
  // A block leaves at once if the relays can soak it up, and the narrowest downlink's buffer can too.
  burst_bytes_ = std::max(
      rate_.bytes_in(timing.horizon / 4),
      std::min(capacity.bytes_in(timing.horizon / 6), plan_.intake_least.bytes_in(timing.horizon / 30)));
  // Never nothing: a caller that polls once a millisecond could then send only one train in that time.
  if (plan_.downlink_overflows) burst_bytes_ = rate_.bytes_in(kPollInterval);
  pacer_.set_rate(rate_ * (plan_.downlink_overflows ? 1.6 : 1.1), 0s, now);
}

void Dispatcher::publish(Offset offset, Slice block) {
  if (!dispatched_end_) dispatched_end_ = offset;
  const auto size = static_cast<double>(block.size());
  double& usual = context_.block_bytes_usual;
  usual += (size - usual) * std::min(0.2, 0.03 * size / std::max(usual, 1.0));
  bytes_fresh_ += block.size();
  fresh_.push_back({offset, std::move(block)});
}

void Dispatcher::on_receipt(MemberId from, const RelayReceipt& receipt, Instant now) {
  const auto lane = lanes_.find(from);
  if (lane == lanes_.end()) return;
  lane->second.on_receipt(receipt, context_.timing, returned_, now);
  context_.peer(from).relay_queue = receipt.queue;
}

void Dispatcher::poll(Instant now) {
  bool grants_stale = now - granted_ > context_.timing.receipt_interval() / 2;
  for (auto& [id, lane] : lanes_) {
    const Peer& relay = context_.peer(id);
    if (plan_.has_room && now >= lane.hedge_due(relay, context_.timing)) {
      lane.hedge(returned_, now);
      grants_stale = true;
    }
    if (now < lane.check_due(relay, context_.timing)) continue;
    if (lane.check(relay, context_.timing, returned_, now)) ++context_.counters.stalled_relays;
    if (relay.in_group && lane.suspected(relay)) context_.send(id, relay.path.stamp(true, now + 1us));
    grants_stale = true;
  }
  if (grants_stale) update_grants(now);
}

Instant Dispatcher::next_deadline() const {
  // While work waits on the grants, they must follow our own relay's queue even if no datagram comes.
  Instant due =
      fresh_.empty() && !own_relay_.has_train() ? kNever : granted_ + context_.timing.receipt_interval();
  for (const auto& [id, lane] : lanes_) {
    due = std::min(due, lane.check_due(context_.peer(id), context_.timing));
    if (plan_.has_room) due = std::min(due, lane.hedge_due(context_.peer(id), context_.timing));
  }
  return due;
}

Instant Dispatcher::train_due() const {
  if (!returned_.empty()) return kLongAgo;
  return fresh_.empty() ? kNever : pacer_.clear_at(burst_bytes_);
}

MemberId Dispatcher::choose(Instant now) const {
  MemberId best = context_.self();
  Duration soonest = Duration::max();
  for (const auto& [id, route] : routes_) {
    if (!route.usable) continue;
    const Duration queue = id == context_.self() ? own_relay_.queue() : queue_of(id, now);
    const Duration arrival = route.backlog.rate().time_for(route.backlog.debt(now)) + queue + route.distance;
    if (arrival >= soonest) continue;
    soonest = arrival;
    best = id;
  }
  return best;
}

Piece Dispatcher::take(std::size_t bytes_max) {
  const bool is_fresh = returned_.empty();
  std::deque<Piece>& source = is_fresh ? fresh_ : returned_;
  Piece& head = source.front();
  Piece piece{head.offset, head.bytes.part(0, std::min(bytes_max, head.bytes.size())), head.relays_tried};
  head = {head.offset + piece.bytes.size(), head.bytes.after(piece.bytes.size()), head.relays_tried};
  if (is_fresh) {
    bytes_fresh_ -= piece.bytes.size();
    if (head.bytes.empty()) dispatched_end_ = head.offset;
  } else {
    context_.counters.rerouted_bytes += piece.bytes.size();
  }
  if (head.bytes.empty()) source.pop_front();
  return piece;
}

std::optional<Train> Dispatcher::next_train(Instant now) {
  while (now >= train_due()) {
    // Where every relay seems too slow, one piece could go round them for ever, and ahead of all others.
    const bool is_shunned = !returned_.empty() && returned_.front().relays_tried >= kRelaysTriedMax;
    const MemberId relay = is_shunned ? context_.self() : choose(now);
    Route& route = routes_[relay];
    const std::size_t datagrams =
        context_.datagrams_for(route.capacity.bytes_in(context_.timing.fan_out_round() / 2));
    Piece piece = take(datagrams * static_cast<std::size_t>(context_.datagram_payload() - kTicketBytes));
    const auto size = static_cast<double>(piece.bytes.size());
    route.backlog.charge(size, now);
    pacer_.charge(size, now);
    audit_.on_assigned(relay, {piece.offset, piece.offset + piece.bytes.size()}, now);
    if (relay != context_.self()) return first_hop(relay, std::move(piece), now);
    own_relay_.add_own(piece.offset, std::move(piece.bytes), now);
  }
  return std::nullopt;
}

Train Dispatcher::first_hop(MemberId relay, Piece piece, Instant now) {
  auto found = lanes_.find(relay);
  if (found == lanes_.end())
    found = lanes_.emplace(relay, Lane{context_.random.below(Ticket{1} << 34)}).first;
  Lane& lane = found->second;
  TrainBuilder train{context_.settings.datagram_bytes,
                     piece.bytes.size() / context_.settings.datagram_bytes + 2};
  while (!piece.bytes.empty()) {
    const std::size_t added = train.add_some(
        {Leg::kFirstHop, context_.self(), piece.offset, piece.bytes.view(), lane.next_ticket()});
    lane.on_handed({piece.offset, piece.bytes.part(0, added), piece.relays_tried + 1}, now);
    piece = {piece.offset + added, piece.bytes.after(added), piece.relays_tried};
  }
  return {relay, train.finish()};
}

std::size_t Dispatcher::memory() const {
  std::size_t bytes = bytes_fresh_;
  for (const Piece& piece : returned_) bytes += piece.bytes.size();
  for (const auto& [id, lane] : lanes_) bytes += lane.bytes_open();
  return bytes;
}

}  // namespace tallyrun::multicast
