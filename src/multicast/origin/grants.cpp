#include "multicast/origin/grants.h"

#include <cmath>

namespace tallyrun::multicast {
namespace {

// A stream that grows is faster than its announcement. Until a relay has heard, we take this part of its
// unplanned capacity: much of our own, but of another's little more than an equal share, since all origins
// may start in the same instant.
constexpr double kUnclaimedOfOwn = 0.7, kUnclaimedEqualShares = 1.4;
constexpr double kUnclaimedOfOthersMin = 0.02, kUnclaimedOfOthersMax = 0.1;
// Some of that even of a booked relay, or a stream that starts would have nothing until the next plans; but
// only the second while the relay is not keeping up.
constexpr double kWhileBooked = 0.5, kWhileFull = 0.2;
// Slow start: each byte that an unqueued relay confirms earns this many more. Growth ends at this part of the
// queue's target.
constexpr double kGrowth = 4, kQueueEndingGrowth = 0.67;
// A relay that reports less pressure may not have heard yet of other streams that are growing too.
constexpr double kPressureAssumed = 0.8;
// However long the queue, e^-6 of a grant is left, so that the stream keeps moving.
constexpr double kCorrectionMax = 6;
// A small relay's queue jumps by a whole datagram's fan-out, so it is judged over several of those.
constexpr int kStepsToRespond = 3;
// Among long blocks, a relay is booked less by this many times its step, in round trips, up to the second.
constexpr double kHeadroomPerStep = 3, kHeadroomMax = 0.35;
// Other origins see the same short queue as we do, and news of it may be a heartbeat old. So what we have
// just sent to a relay counts this many times, and so does the queue that it usually has. In a full network
// the grants keep the origins apart, and this would only skew their shares.
constexpr int kHerd = 2;
// A block's direct part is its largest, and all of it leaves through one relay, so the block waits for that.
constexpr int kOwnQueueWeight = 3;

Duration queue_at(const Peer& relay) { return relay.relay_queue + relay.relay_penalty; }

}  // namespace

void Grants::on_plan() {
  std::erase_if(routes_, [&](auto& route) {
    return route.first != context_.self() && relays_.share_of(route.first) == 0;
  });
  routes_[context_.self()].share = 0;
  for (const plan::RelayShare& share : relays_.shares) routes_[share.relay].share = share.fraction;
}

void Grants::update(const SendWindows& windows, double block_bytes_usual, Instant now) {
  block_time_ = std::min(plan_.allowance.time_for(block_bytes_usual), context_.timing.block_time_max());
  step_usual_ = {};
  for (const auto& [id, route] : routes_) step_usual_ += scaled(step_of(id), route.share);
  granted_ = capacity_ = Rate{};
  for (auto& [id, route] : routes_) {
    const auto found = windows.find(id);
    const SendWindow* const window = found == windows.end() ? nullptr : &found->second;
    route.usable = id != context_.self() && is_usable(context_.peer(id), window, now);
    if (route.usable) grant(id, route, route.share, window, now);
  }
  Route& direct = routes_[context_.self()];
  direct.usable = true;
  grant(context_.self(), direct, capacity_ > Rate{} ? direct.share : 1, nullptr, now);
  updated_ = now;
}

bool Grants::is_usable(const Peer& relay, const SendWindow* window, Instant now) const {
  return context_.is_direct(relay, now) && relay.report.is_hub() && relay.report.terms->spare > Rate{} &&
         !(window && window->suspected(relay));
}

Duration Grants::step_of(MemberId relay) const {
  const Report& report = relay == context_.self() ? context_.report : context_.peer(relay).report;
  const double bytes = context_.datagram_payload() * static_cast<double>(context_.group.members.size());
  return std::min(report.output.time_for(bytes), context_.timing.fan_out_time_max());
}

void Grants::grant(MemberId id, Route& route, double share, const SendWindow* window, Instant now) {
  const bool is_own = id == context_.self();
  const Peer& peer = context_.peer(id);
  const Report& report = is_own ? context_.report : peer.report;
  RelayTerms terms = is_own ? relays_.terms : *report.terms;
  if (is_own) terms.capacity = plan_.relay_capacity;  // which may have changed since the last heartbeat
  const double payload = context_.datagram_payload();
  const double bytes_open = window ? static_cast<double>(window->bytes_open()) : 0;
  const Standing relay{
      .is_own = is_own,
      .terms = terms,
      .queue = is_own ? own_relay_.queue_smoothed(now) + own_relay_.penalty(now) : queue_at(peer),
      .step = step_of(id),
      .round_trip = peer.path.round_trip(),
      .bytes_held = is_own ? terms.capacity.bytes_in(own_relay_.queue()) : bytes_open,
      .confirmed = window ? window->confirmed(now) : Rate{}};

  route.capacity = terms.capacity;
  route.burst.set_rate(terms.capacity, 0s, now);
  route.queue_usual += scaled(relay.queue - route.queue_usual,
                              std::min(1.0, ratio(now - updated_, context_.timing.relay_queue_memory())));
  route.distance =
      (relay.round_trip + report.round_trip_farthest) / 2 + terms.capacity.time_for(payload) + terms.price;
  route.backlog.set_rate(planned_part(relay, share) * correction(relay), 0s, now);
  granted_ += route.backlog.rate();
  capacity_ += terms.capacity;
}

// A small relay idles unless the next datagram is waiting.
Duration Grants::queue_target(const Standing& relay) const {
  return std::max(context_.timing.relay_queue_target(), 2 * relay.step);
}

// Dividing by the pressure shares out the whole relay, in proportion to what each origin plans for it.
Rate Grants::planned_part(const Standing& relay, double share) const {
  const RelayTerms& terms = relay.terms;
  const Rate allowed = plan_.allowance * share / std::max(terms.pressure, plan::kPressureMin);
  const Rate announced = relays_.rate_announced * share / std::max(terms.pressure, kPressureAssumed);
  return std::min({allowed, announced + unclaimed_part(relay, announced), terms.capacity});
}

// This part starts small and grows with what the relay confirms, as in TCP's slow start. So a lone burst has
// the whole relay within a few receipts, while a surge of all origins meets a queue before it can grow. It
// also has a window: it shrinks while more of our bytes are unconfirmed than an unqueued relay would hold.
Rate Grants::unclaimed_part(const Standing& relay, Rate announced) const {
  const double of_others =
      std::clamp(kUnclaimedEqualShares / static_cast<double>(context_.group.members.size()),
                 kUnclaimedOfOthersMin, kUnclaimedOfOthersMax);
  const double left = (1 - relay.terms.pressure) * (relay.is_own ? kUnclaimedOfOwn : of_others);
  const Duration target = queue_target(relay);
  const double room = std::max(0.0, 1 - ratio(relay.queue, target) / kQueueEndingGrowth);
  const Rate unclaimed =
      relay.terms.capacity * std::max(left, of_others * kWhileBooked) + relay.confirmed * (kGrowth * room);
  const Duration turnaround = relay.round_trip + 2 * context_.timing.receipt_interval();
  const double window =
      announced.bytes_in(turnaround + target) + unclaimed.bytes_in(relay.is_own ? target : turnaround);
  return relay.bytes_held < window ? unclaimed : relay.terms.capacity * (of_others * kWhileFull);
}

// The factor by which a relay's queue scales our grant: exp(-excess queue / response time). As an exponent,
// the loop's gain does not depend on how wrong the plan is, and with a response of two round trips to the
// relay it does not oscillate. As much of the excess as one of our own blocks would cause counts less, or the
// relay would idle between large blocks. What exceeds twice the target counts more.
//
// So gentle a response cannot steady a queue that moves in coarse steps, and a long block waits for the worst
// of many relays. There, a relay with coarser steps than the others is left some headroom instead.
double Grants::correction(const Standing& relay) const {
  const Timing& timing = context_.timing;
  const Duration response =
      std::max({timing.grant_response(), 2 * relay.round_trip, kStepsToRespond * relay.step});
  const Duration excess = relay.queue - queue_target(relay);
  const Duration explained = std::min(excess, block_time_);
  const Duration unexplained = excess - explained;
  const Duration alarming = std::max<Duration>(unexplained - queue_target(relay), 0s);
  const double headroom = std::clamp(
      kHeadroomPerStep * ratio(relay.step - step_usual_, timing.round_trip_max), -kHeadroomMax, kHeadroomMax);
  const double exponent = headroom * ratio(block_time_, timing.block_time_max()) +
                          ratio(explained, response + 2 * block_time_) + ratio(unexplained, response) +
                          ratio(alarming, timing.round_trip_max);
  return std::exp(-std::min(kCorrectionMax, exponent));
}

// A member with which we have no keys misses our fan-out, and learns of that only from our next heartbeat.
Duration Grants::own_queue(Instant now) const {
  const Report& own = context_.report;
  const bool lacks_keys = own.is_hub() ? own.meeting : relays_.share_of(context_.self()) == 0;
  return own_relay_.queue() + own_relay_.penalty(now) + (lacks_keys ? context_.timing.heartbeat : 0s);
}

// What a chunk will find there. Our news is a round trip old by then, and in a full network all origins have
// acted on it meanwhile. If they took old news at its word, they would fill and empty each relay by turns.
Duration Grants::queue_ahead(MemberId relay, const Route& route) const {
  const Peer& peer = context_.peer(relay);
  if (relays_.has_room) return queue_at(peer);
  const double staleness = std::min(1.0, ratio(peer.path.round_trip(), context_.timing.round_trip_max));
  return queue_at(peer) + scaled(route.queue_usual - peer.relay_queue, staleness);
}

std::optional<MemberId> Grants::shortest_of(Rate planned) const {
  std::optional<MemberId> shortest;
  Rate most;
  for (const auto& [id, route] : routes_) {
    const Rate shortfall = planned * route.share - (route.usable ? route.backlog.rate() : Rate{});
    if (id == context_.self() || shortfall <= most) continue;
    most = shortfall;
    shortest = id;
  }
  return shortest;
}

void Grants::charge(MemberId relay, double bytes, Instant now) {
  Route& route = routes_.at(relay);
  route.backlog.charge(bytes, now);
  route.burst.charge(bytes, now);
}

MemberId Grants::quickest(Instant now) const {
  MemberId best = context_.self();
  Duration soonest = Duration::max();
  for (const auto& [id, route] : routes_) {
    if (!route.usable) continue;
    const Duration queue = id == context_.self() ? kOwnQueueWeight * own_queue(now) : queue_ahead(id, route);
    const Duration herd =
        (relays_.has_room ? kHerd : 0) * (route.capacity.time_for(route.burst.debt(now)) + route.queue_usual);
    const Duration arrival =
        route.backlog.rate().time_for(route.backlog.debt(now)) + queue + herd + route.distance;
    if (arrival >= soonest) continue;
    soonest = arrival;
    best = id;
  }
  return best;
}

}  // namespace tallyrun::multicast
