#include "multicast/origin/routes.h"

#include <cmath>

namespace tallyrun::multicast {
namespace {

// A relay's usual queue counts this many times on top of its present one. So a small difference that lasts
// is worth a long detour, and fills a remote relay, while one that passes is not. With less, a continent that
// has more uplinks than traffic stays partly idle (journal/time-to-commit.md).
constexpr int kUsualQueueWeight = 6;
// A block waits for the worst of its relays, so what we have queued at one ourselves counts this many times
// on top. With more, it would be spread over so many that one of them is far or slow.
constexpr double kOwnQueueWeight = 2;
// A relay that serves only us counts as this many datagrams' fan-out quicker, and half as many once a quarter
// of its work is ours. So a small one finds a single client, who knows its queue. Among many, chunks meet
// there by chance, and it runs dry in between.
constexpr double kStepsOfLoyalty = 4;
// A detour counts this many times on top, so that the origins that make way are those with time to spare.
constexpr int kDetourWeight = 2;
// If all origins put their blocks off by a millisecond, the queues are that much shorter. So this gain moves
// over half of a swell from the queues to the gates. On news that is a round trip old it is a half, or it
// would ring.
constexpr double kHoldGainMax = 1.25;
// The part of a train that chance decides on (see predict). With all of it, an origin that sends little
// hardly heeds the queues. With none, all origins rush to the same relay.
constexpr double kChance = 0.6;
// Even in an idle network, others may be about to use this part of a relay.
constexpr double kLoadMin = 0.1;
// The queues' target grows by this many times the fan-out of one datagram at the mean relay.
// Queues that move in such steps would otherwise often run dry.
constexpr double kStepsInTarget = 1.5, kStepsInShortTarget = 1.75;
// However long the queues, e^-6 of the rate is left, so that the stream keeps moving.
constexpr double kCorrectionMax = 6;
// Until the others have planned with it, a stream may outgrow its announcement by a part of itself, and by
// what its own relay has free or by most of an equal share, since all origins may start in the same instant.
constexpr double kSurge = 1.25, kEqualShares = 0.7, kEqualShareMin = 0.02;
// Likewise by this part of what the narrowest downlink has free, or of all of it. No queue of ours would warn
// us if several origins surged into the same room.
constexpr double kOfFreeIntake = 1.0 / 3, kOfIntake = 0.03;
// Slow start: each byte that is confirmed while the queues are empty earns this many more.
constexpr double kGrowth = 4;

// Only networks of that size have been found to gain by smaller trains and a shorter target.
bool has_atlas(const Context& context) { return !context.to_commit.empty(); }

double kept_after(Duration passed, Duration memory) { return std::exp(-ratio(passed, memory)); }

}  // namespace

void Routes::update(const SendWindows& windows, double block_bytes_usual, Instant now) {
  const Duration passed = now - std::exchange(updated_, now);
  const double block_bytes = std::max(block_bytes_usual, context_.datagram_payload());
  routes_.resize(context_.peers.size());
  find_usable(windows, now);
  forget(passed);
  for (const MemberId relay : usable_) give_credit(route_to(relay), block_bytes, passed, now);
  set_hold();
  set_rate(windows, now);
}

// A relay has no send window until it is first used.
bool Routes::is_usable(const Peer& relay, const SendWindows& windows, Instant now) const {
  if (!relay.report.offers_to_relay() || now < relay.misconduct.unused_until) return false;
  if (!context_.is_live(relay, now) || !context_.is_direct(relay, now)) return false;
  const auto window = windows.find(relay.id);
  return window == windows.end() || !window->second.suspected(relay);
}

void Routes::find_usable(const SendWindows& windows, Instant now) {
  usable_.clear();
  if (context_.settings.relaying && plan_.copies > 1) {
    std::ranges::copy_if(context_.neighbours, std::back_inserter(usable_),
                         [&](MemberId id) { return is_usable(context_.peer(id), windows, now); });
  }
  // A member with which we have no keys would miss our fan-out, and have to fetch it.
  const bool reaches_all = relays_.is_hub && !relays_.meeting && !context_.reaches_few;
  if (reaches_all || usable_.empty()) usable_.push_back(context_.self());
  for (const MemberId relay : usable_) hear(relay, now);

  // One that is far slower than the best gets nothing, so its word must not count either.
  const Duration latest = soonest() + context_.timing.queue_spread();
  std::erase_if(usable_, [&](MemberId relay) {
    const Route& route = route_to(relay);
    return route.way + route.state.queue + route.penalty > latest;
  });
  capacity_ = {};
  for (const MemberId relay : usable_) capacity_ += route_to(relay).capacity;
}

void Routes::hear(MemberId relay, Instant now) {
  const Timing& timing = context_.timing;
  const Report& own = context_.report;
  const bool is_own = relay == context_.self();
  const Peer& peer = context_.peer(relay);
  Route& route = route_to(relay);
  // All that another member relays passes one of our own links.
  const Rate claimed =
      is_own ? plan_.relay_capacity
             : std::min(peer.report.terms->capacity, own.uplink + own.downlink) * peer.core.part_to_send();
  route.capacity = std::max(claimed, ReceiverFloor::kTrickle);
  route.state = is_own ? own_relay_.state(now) : RelayState{peer.relay_queue, peer.relay_load};
  route.penalty = is_own ? own_relay_.penalty(now) : peer.relay_penalty;
  // A dead relay looks idle, and would draw chunks until it counts as absent.
  const Duration silence = now - std::max(peer.heard, peer.reported);
  if (!is_own && silence > timing.heartbeat * 5 / 4 + timing.grace(peer.report.lateness))
    route.penalty += timing.round_trip_max;

  route.step = route.capacity.time_for(context_.datagram_payload());
  const Duration round = std::max(route.step, timing.fan_out_round());
  // By its whole uplink. Where its own stream leaves little of that, a queue would only take from the stream.
  const Rate whole = (is_own ? own : peer.report).output / static_cast<double>(plan_.copies);
  route.queue_needed =
      std::max<Duration>(
          std::max(whole, route.capacity).time_for(context_.datagram_payload()) - timing.fan_out_round(),
          0s) *
      3 / 5;
  const Duration round_trip = is_own ? 0s : peer.path.round_trip();
  // A relay that has run dry sends no round to say so.
  if (!is_own && now - peer.relay_heard > round) route.state.queue -= std::min(route.state.queue, round);
  const bool counts_votes = index_of(relay) < context_.to_commit.size();
  const Duration onward = std::max((is_own ? own : peer.report).round_trip_farthest / 2,
                                   counts_votes ? context_.to_commit[index_of(relay)] : 0s);
  route.way =
      round_trip / 2 + onward + route.step + timing.wait_unusual((is_own ? own : peer.report).lateness);
  route.detour = std::max<Duration>(route.way - timing.way_usual(counts_votes), 0s);
  route.blind = round_trip + (round + timing.receipt_interval()) / 2;
  if (!is_own) route.blind += timing.grace(peer.report.lateness);
}

Duration Routes::soonest() const {
  Duration soonest = Duration::max();
  for (const MemberId relay : usable_) {
    const Route& route = route_to(relay);
    soonest = std::min(soonest, route.way + route.state.queue + route.penalty);
  }
  return soonest;
}

void Routes::forget(Duration passed) {
  const double of_use = kept_after(passed, context_.timing.relay_load_memory());
  const double of_share = kept_after(passed, Timing::kShareMemory);
  bytes_lately_ = 0;
  for (Route& route : routes_) {
    route.used = route.used * of_use;
    route.bytes_lately = route.bytes_lately < 1 ? 0 : route.bytes_lately * of_share;
    bytes_lately_ += route.bytes_lately;
  }
}

// Our traffic through a relay is what we usually send there, and its part of one block, which others do not
// send at the same moment. That part also lets us try a relay that we have not used.
void Routes::give_credit(Route& route, double block_bytes, Duration passed, Instant now) {
  const Timing& timing = context_.timing;
  route.bytes_unseen *= kept_after(passed, route.blind);
  route.bytes_queued = std::max(0.0, route.bytes_queued - route.capacity.bytes_in(passed));
  route.queue_usual += scaled(route.state.queue - route.queue_needed - route.queue_usual,
                              1 - kept_after(passed, timing.relay_queue_memory()));

  const Rate ours = route.used + Rate::of(block_bytes, route.blind) * (route.capacity / capacity_);
  const double load = std::max(route.state.load, std::clamp(plan_.total / capacity_, kLoadMin, 1.0));
  route.credit = std::min(route.capacity, ours / load);
  // One train fills half of the relay's round. In a full network it is a fifth, since larger ones meet by
  // chance and make the queues unequal. On a small uplink of ours it is shorter, or our probes would take it
  // for a standing queue.
  const int trains_in_round = plan_.contended && has_atlas(context_) ? 5 : 2;
  route.train_bytes = std::max(context_.datagram_payload(),
                               std::min(route.capacity.bytes_in(timing.fan_out_round() / trains_in_round),
                                        context_.report.uplink.bytes_in(timing.link_queue_tolerated() / 2)));
  if (now - route.phase_drawn > route.blind) {
    route.phase = kChance * random_.fraction();
    route.phase_drawn = now;
  }
  predict(route);
}

// What we have sent beyond the usual has lengthened the queue as if every other client had done the same. A
// credit of less than one train is a chance to send one, so the train counts from a random phase.
void Routes::predict(Route& route) {
  const double rounding = route.phase * route.train_bytes * (1 - route.credit / route.capacity);
  const double excess = route.bytes_unseen - route.used.bytes_in(route.blind) + rounding;
  const double ours = route.bytes_queued / route.capacity.bytes_per_second;
  const double queue = std::max(to_seconds(route.state.queue) + excess / route.credit.bytes_per_second, ours);
  const Duration loyalty =
      scaled(route.step, kStepsOfLoyalty * std::sqrt(std::min(1.0, route.used / route.capacity)));
  route.arrival = to_seconds(route.way + route.penalty + kDetourWeight * route.detour +
                             kUsualQueueWeight * route.queue_usual - loyalty) +
                  queue + kOwnQueueWeight * ours;
  // Since its news, a datagram or two of others may have come.
  route.arrival_latest = to_seconds(route.way + route.penalty + 2 * route.step) + queue;
}

void Routes::set_hold() {
  const Duration one_way = context_.timing.one_way();
  Rate credit;
  for (const MemberId relay : usable_) credit += route_to(relay).credit;
  hold_ = {};
  for (const MemberId relay : usable_) {
    const Route& route = route_to(relay);
    const double gain = std::min(kHoldGainMax, ratio(one_way, route.blind));
    hold_ += scaled(std::min(route.state.queue, 2 * one_way), gain * (route.credit / credit));
  }
}

// The factor is exp(-excess queue / response). As an exponent, the loop's gain does not depend on how wrong
// the plan is. The plan is usually right, so the response is gentle at first.
void Routes::set_rate(const SendWindows& windows, Instant now) {
  const Timing& timing = context_.timing;
  const Duration believed = soonest() + timing.one_way();
  Duration queue{};
  for (const MemberId relay : usable_) {
    const Route& route = route_to(relay);
    queue += scaled(std::min(route.state.queue, believed), route.capacity / capacity_);
  }
  const Duration steps =
      capacity_.time_for(context_.datagram_payload() * static_cast<double>(usable_.size()));
  const auto for_steps = [&](double times) { return std::min(scaled(steps, times), timing.round_trip_max); };
  // On fast links the steps add nothing, and the short target alone would idle them.
  const Duration target = has_atlas(context_)
                              ? std::max(timing.relay_queue_short() + for_steps(kStepsInShortTarget),
                                         timing.relay_queue_least() * 9 / 10)
                              : timing.relay_queue_least() + for_steps(kStepsInTarget);
  queue_common_ = std::max(queue, target);
  has_room_ = queue < target / 2;

  Rate confirmed;
  for (const auto& [relay, window] : windows) confirmed += window.confirmed(now);
  const double share =
      std::max(kEqualShares / static_cast<double>(context_.group.members.size()), kEqualShareMin);
  const Rate unclaimed = std::max(capacity_ * share, plan_.relay_capacity * (1 - own_relay_.state(now).load));
  const Rate starting = relays_.rate_announced * kSurge + unclaimed +
                        confirmed * (kGrowth * std::max(0.0, 1 - 2 * ratio(queue, target)));

  const Duration excess = queue - target;
  const Duration alarming = std::max<Duration>(excess - timing.relay_queue_target(), 0s);
  const double exponent = ratio(excess + 2 * alarming, timing.rate_response());
  rate_ = std::min({plan_.allowance, starting, capacity_}) * std::exp(-std::min(exponent, kCorrectionMax));
}

Rate Routes::surge_max() const {
  return relays_.rate_announced * kSurge +
         std::max(plan_.intake_free * kOfFreeIntake, plan_.intake_least * kOfIntake);
}

MemberId Routes::quickest(std::optional<MemberId> avoided) const {
  return std::ranges::min(
      usable_, {}, [&](MemberId relay) { return relay == avoided ? HUGE_VAL : route_to(relay).arrival; });
}

MemberId Routes::surest() const {
  return std::ranges::min(usable_, {}, [&](MemberId relay) { return route_to(relay).arrival_latest; });
}

void Routes::charge(MemberId relay, double bytes) {
  Route& route = route_to(relay);
  route.used += Rate::of(bytes, context_.timing.relay_load_memory());
  route.bytes_unseen += bytes;
  route.bytes_queued += bytes;
  route.bytes_lately += bytes;
  bytes_lately_ += bytes;
  predict(route);
}

double Routes::share_of(MemberId relay) const {
  if (bytes_lately_ == 0) return relay == quickest() ? 1 : 0;
  return route_to(relay).bytes_lately / bytes_lately_;
}

}  // namespace tallyrun::multicast
