#include "multicast/origin/grants.h"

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

void Grants::update(const SendWindows& windows, Instant now) {
  granted_ = capacity_ = Rate{};
  for (auto& [id, route] : routes_) {
    const auto found = windows.find(id);
    const SendWindow* const window = found == windows.end() ? nullptr : &found->second;
    route.usable = id != context_.self() && is_usable(context_.peer(id), window, now);
    if (route.usable)
      grant(id, route, route.share, window ? static_cast<double>(window->bytes_open()) : 0, now);
  }
  Route& direct = routes_[context_.self()];
  direct.usable = true;
  grant(context_.self(), direct, capacity_ > Rate{} ? direct.share : 1,
        plan_.terms.capacity.bytes_in(own_relay_.queue()), now);
  updated_ = now;
}

bool Grants::is_usable(const Peer& relay, const SendWindow* window, Instant now) const {
  return context_.is_direct(relay, now) && relay.report.terms && relay.report.terms->spare > Rate{} &&
         !(window && window->suspected(relay));
}

void Grants::grant(MemberId id, Route& route, double share, double bytes_held, Instant now) {
  const bool is_own = id == context_.self();
  const Peer& peer = context_.peer(id);
  const Report& report = is_own ? context_.report : peer.report;
  const RelayTerms& terms = is_own ? plan_.terms : *report.terms;
  const double payload = context_.datagram_payload();
  const Duration fan_out =
      report.output.time_for(payload * static_cast<double>(context_.group.members.size()));
  const Standing relay{.is_own = is_own,
                       .terms = terms,
                       .queue = is_own ? own_relay_.queue_told(now) : peer.relay_queue,
                       .step = std::min(fan_out, 4 * context_.timing.round_trip_max),
                       .round_trip = peer.path.round_trip(),
                       .bytes_held = bytes_held};

  route.capacity = terms.capacity;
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
  const Rate announced = plan_.rate_announced * share / std::max(terms.pressure, kPressureAssumed);
  return std::min({allowed, announced + unclaimed_part(relay, announced), terms.capacity});
}

// When all origins surge at once, word of the queue comes too late. That our bytes stay out tells us sooner.
Rate Grants::unclaimed_part(const Standing& relay, Rate announced) const {
  const double left = (1 - relay.terms.pressure) * (relay.is_own ? kUnclaimedOfOwn : kUnclaimedOfOthers);
  const Rate unclaimed = relay.terms.capacity * std::max(left, kUnclaimedMin);
  const Duration target = queue_target(relay);
  const Duration turnaround = relay.round_trip + 2 * context_.timing.receipt_interval();
  const double window =
      announced.bytes_in(turnaround + target) + unclaimed.bytes_in(relay.is_own ? target : turnaround);
  return relay.bytes_held < window ? unclaimed : relay.terms.capacity * kUnclaimedWhileFull;
}

// How a relay's queue scales our grant. In the exponent, the loop's gain does not depend on how far the
// plan is off; over two round trips, it does not oscillate. A swing that one of our own blocks explains
// is answered more gently, or the relay would stand idle between large blocks. Twice the target is
// answered more sharply.
double Grants::correction(const Standing& relay) const {
  const Duration round_trip_max = context_.timing.round_trip_max;
  const Duration block_time =
      std::min(plan_.allowance.time_for(context_.block_bytes_usual), 2 * round_trip_max);
  const Duration response = std::max({round_trip_max * 2 / 3, 2 * relay.round_trip, 3 * relay.step});
  const Duration excess = relay.queue - queue_target(relay);
  const Duration explained = std::min(excess, block_time);
  const Duration unexplained = excess - explained;
  const Duration alarming = std::max<Duration>(unexplained - queue_target(relay), 0s);
  const double exponent = ratio(explained, response + 2 * block_time) + ratio(unexplained, response) +
                          ratio(alarming, round_trip_max);
  return std::exp(-std::min(kCorrectionMax, exponent));
}

// Those with whom we have no keys miss what we fan out, until they hear our heartbeat.
Duration Grants::own_queue(Instant now) const {
  const Report& own = context_.report;
  const bool lacks_keys = own.terms ? own.meeting : plan_.share_of(context_.self()) == 0;
  return own_relay_.queue() + own_relay_.doubt(now) + (lacks_keys ? context_.timing.heartbeat : 0s);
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

MemberId Grants::quickest(Instant now) const {
  MemberId best = context_.self();
  Duration soonest = Duration::max();
  for (const auto& [id, route] : routes_) {
    if (!route.usable) continue;
    const Duration queue = id == context_.self() ? own_queue(now) : context_.peer(id).relay_queue;
    const Duration arrival = route.backlog.rate().time_for(route.backlog.debt(now)) + queue + route.distance;
    if (arrival >= soonest) continue;
    soonest = arrival;
    best = id;
  }
  return best;
}

}  // namespace tallyrun::multicast
