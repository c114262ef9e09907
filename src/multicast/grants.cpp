#include "multicast/grants.h"

#include <cmath>

namespace tallyrun::multicast {
namespace {

// Until a relay has heard that we want more, we take only some of what it has left: others do too.
constexpr double kUnclaimedOfOwn = 0.7;
constexpr double kUnclaimedOfOthers = 0.1;
// Even of a full relay, or a stream that starts would have nothing until the next plans.
constexpr double kUnclaimedMin = 0.05;
// What is left of that while the relay is not keeping up with it.
constexpr double kUnclaimedWhileFull = 0.02;
// Keeps an idle relay's pressure a divisor.
constexpr double kPressureMin = 0.01;
// A relay with room may have heard of only some of the streams that are just swelling, so what was announced
// does not buy all of it.
constexpr double kPressureAssumed = 0.8;
// However long the queue, e^-6 of a grant is left, so that the stream keeps moving.
constexpr double kCorrectionMax = 6;

}  // namespace

void Grants::on_plan() {
  std::erase_if(routes_, [&](auto& route) {
    return route.first != context_.self() && plan_.share_of(route.first) == 0;
  });
  routes_[context_.self()].share = 0;
  for (const plan::RelayShare& share : plan_.shares) routes_[share.relay].share = share.fraction;
}

void Grants::update(const Lanes& lanes, Instant now) {
  granted_ = capacity_ = Rate{};
  for (auto& [id, route] : routes_) {
    route.usable = id != context_.self() && is_usable(context_.peer(id), lanes, now);
    if (!route.usable) continue;
    const auto lane = lanes.find(id);
    grant(id, route, route.share, lane == lanes.end() ? 0 : static_cast<double>(lane->second.bytes_open()),
          now);
  }
  Route& direct = routes_[context_.self()];
  direct.usable = true;
  grant(context_.self(), direct, capacity_ > Rate{} ? direct.share : 1,
        plan_.terms.capacity.bytes_in(own_relay_.queue()), now);
  updated_ = now;
}

bool Grants::is_usable(const Peer& relay, const Lanes& lanes, Instant now) const {
  const auto lane = lanes.find(relay.id);
  return context_.is_direct(relay, now) && relay.report.terms && relay.report.terms->spare > Rate{} &&
         (lane == lanes.end() || !lane->second.suspected(relay));
}

void Grants::grant(MemberId id, Route& route, double share, double bytes_held, Instant now) {
  const bool is_own = id == context_.self();
  const Peer& relay = context_.peer(id);
  const RelayTerms& terms = is_own ? plan_.terms : *relay.report.terms;
  const Duration queue = is_own ? own_relay_.queue_told(now) : relay.relay_queue;
  const Duration round_trip = relay.path.round_trip();
  const Duration round_trip_onward = (is_own ? context_.report : relay.report).round_trip_max;
  const Duration fan_out = terms.capacity.time_for(context_.datagram_payload());

  route.capacity = terms.capacity;
  route.distance = (round_trip + round_trip_onward) / 2 + fan_out + terms.price;
  route.backlog.set_rate(
      planned_part(is_own, terms, share, bytes_held, round_trip) * correction(queue, round_trip, fan_out), 0s,
      now);
  granted_ += route.backlog.rate();
  capacity_ += terms.capacity;
}

// Dividing by the pressure shares out the whole relay, in proportion to what each origin plans for it.
Rate Grants::planned_part(bool is_own, const RelayTerms& terms, double share, double bytes_held,
                          Duration round_trip) const {
  const double part = share / std::max(terms.pressure, kPressureMin);
  const double left = (1 - terms.pressure) * (is_own ? kUnclaimedOfOwn : kUnclaimedOfOthers);
  Rate unclaimed = terms.capacity * std::max(left, kUnclaimedMin);
  const Rate announced = plan_.rate_announced * share / std::max(terms.pressure, kPressureAssumed);

  // When all origins surge at once, word of the queue comes too late. Bytes that do not come back are sooner.
  const Duration target = context_.timing.relay_queue_target();
  const Duration turnaround = round_trip + 2 * context_.timing.receipt_interval();
  const double window =
      announced.bytes_in(turnaround + target) + unclaimed.bytes_in(is_own ? target : turnaround);
  if (bytes_held >= window) unclaimed = terms.capacity * kUnclaimedWhileFull;
  return std::min({plan_.allowance * part, announced + unclaimed, terms.capacity});
}

// How a relay's queue scales our grant. In the exponent, the loop's gain does not depend on how far the
// plan is off; over two round trips, it does not oscillate. A swing that one of our own blocks explains
// is answered more gently, or the relay would stand idle between large blocks. Twice the target is
// answered more sharply.
double Grants::correction(Duration queue, Duration round_trip, Duration fan_out) const {
  const Timing& timing = context_.timing;
  const Duration block_time =
      std::min(plan_.allowance.time_for(context_.block_bytes_usual), 2 * timing.horizon);
  // A small relay's queue moves in steps of one datagram's fan-out, and it idles unless the next one waits.
  const Duration step = std::min(fan_out, 4 * timing.horizon);
  const Duration target = std::max(timing.relay_queue_target(), 2 * step);
  const Duration response = std::max({timing.horizon * 2 / 3, 2 * round_trip, 3 * step});
  const Duration excess = queue - target;
  const Duration explained = std::min(excess, block_time);
  const Duration unexplained = excess - explained;
  const Duration alarming = std::max<Duration>(unexplained - target, 0s);
  const double exponent = ratio(explained, response + 2 * block_time) + ratio(unexplained, response) +
                          ratio(alarming, timing.horizon);
  return std::exp(-std::min(kCorrectionMax, exponent));
}

MemberId Grants::quickest(Instant now) const {
  MemberId best = context_.self();
  Duration soonest = Duration::max();
  for (const auto& [id, route] : routes_) {
    if (!route.usable) continue;
    const Duration queue =
        id == context_.self() ? own_relay_.queue() + own_relay_.doubt(now) : context_.peer(id).relay_queue;
    const Duration arrival = route.backlog.rate().time_for(route.backlog.debt(now)) + queue + route.distance;
    if (arrival >= soonest) continue;
    soonest = arrival;
    best = id;
  }
  return best;
}

}  // namespace tallyrun::multicast
