// Through whom this origin sends, and on what terms it relays for others.
#include "multicast/planning/planner.h"

namespace tallyrun::multicast {
namespace {

// How far each heartbeat moves the usual figures. A rate that only follows arrivals is the noisier.
constexpr double kStepOfOfferedRate = 0.08;
constexpr double kStepOfLimitedRate = 0.4;
constexpr double kStepOfTotal = 0.2;
constexpr double kStepOfBlockLength = 0.05;

}  // namespace

Duration Planner::fan_out_time(Rate capacity) const {
  return std::min(capacity.time_for(context_.datagram_payload()), 4 * context_.timing.round_trip_max);
}

std::vector<plan::RelayOffer> Planner::offers(Instant now) const {
  const auto cost = [&](const RelayTerms& terms, Duration round_trips) {
    return round_trips / 2 + fan_out_time(terms.capacity) + terms.price;
  };
  // One that is no hub would have to dial everybody. That is worth it for room, but not for being sooner.
  const Rate own_spare = context_.report.terms ? plan_.terms.spare : Rate{};
  std::vector<plan::RelayOffer> offers{
      {context_.self(), own_spare, cost(plan_.terms, context_.report.round_trip_farthest)}};
  if (!context_.settings.relaying || copies_ == 1) return offers;
  for (const MemberId id : context_.neighbours) {
    const Peer& peer = context_.peer(id);
    const std::optional<RelayTerms>& terms = peer.report.terms;
    if (!terms || !context_.is_live(peer, now) || now < peer.misconduct.unused_until) continue;
    // Each origin has its own taste among equals. Otherwise all would take up and drop the same relay at
    // once.
    Random taste{index_of(id) << 16 | index_of(context_.self())};
    const Duration distaste = taste.up_to(2 * context_.timing.relay_softness());
    offers.push_back({id, terms->spare * peer.core.part_to_send(),
                      cost(*terms, peer.path.round_trip() + peer.report.round_trip_farthest) + distaste});
  }
  return offers;
}

void Planner::solve_shares(Rate planned_by_others, bool retiring, Instant now) {
  follow_usual_figures();
  const double load = usual_total_ / output_each_;
  plan_.has_room = load < 0.9 && usual_total_ < plan_.intake_least * 0.8;

  const plan::OwnRelay own{plan_.terms.capacity, usual_block_length_};
  // Who comes back knows no prices yet. Its own would be so low that everyone piled onto it.
  const bool newcomer = now - isolated_ < 2 * context_.timing.heartbeat + context_.timing.round_trip_max;
  const bool is_hub = election_.is_hub(plan_.total, now);
  const bool meeting = context_.report.meeting = election_.is_meeting(now);
  context_.relays_for_others = is_hub && !meeting;
  // A muted member needs its downlink for repairs, and not for first hops that it cannot keep.
  const bool unready = context_.report.muted || newcomer || context_.reaches_few || meeting;
  plan_.terms.spare = unready ? Rate{} : own.spare(usual_rate_);
  choose_relays(own, load, now);

  set_terms(planned_by_others, now);
  if (retiring || !context_.settings.relaying) plan_.terms.spare = {};
  context_.report.terms = is_hub ? std::optional{plan_.terms} : std::nullopt;
}

void Planner::follow_usual_figures() {
  recent_rates_ = {plan_.rate, recent_rates_[0], recent_rates_[1]};
  plan_.rate_announced = *std::min_element(recent_rates_.begin(), recent_rates_.end());
  plan_.rate_sure = std::min(plan_.rate_announced, floor_.unhindered());
  usual_rate_ +=
      (plan_.rate - usual_rate_) * (plan_.limit == Limit::kDemand ? kStepOfOfferedRate : kStepOfLimitedRate);
  usual_total_ += (plan_.total - usual_total_) * kStepOfTotal;
  const double block_length =
      ratio(plan_.allowance.time_for(context_.block_bytes_usual), context_.timing.round_trip_max);
  usual_block_length_ += (std::min(block_length, 2.0) - usual_block_length_) * kStepOfBlockLength;
}

void Planner::choose_relays(const plan::OwnRelay& own, double load, Instant now) {
  // A quiet origin plans for an average one's stream, so that its bursts have somewhere to go.
  const Rate planned_for = std::max({usual_rate_, usual_total_ / static_cast<double>(copies_ + 1), kTrickle});
  const std::vector<plan::RelayOffer> offers = this->offers(now);
  std::vector<plan::RelayShare> ideal = plan::relay_shares(offers, context_.timing.relay_softness());
  // What it fanned out itself would reach few, and the rest would have to fetch it second-hand.
  plan::add_direct(ideal, context_.self(), context_.reaches_few ? 0 : own.direct_fraction(planned_for, load));
  std::erase_if(plan_.shares, [&](const plan::RelayShare& share) {
    return std::none_of(offers.begin(), offers.end(),
                        [&](auto& offer) { return offer.relay == share.relay; });
  });
  // Sending to everyone was only for want of relays, and would take a key exchange with each.
  if (!context_.report.terms && plan_.share_of(context_.self()) == 1) plan_.shares.clear();
  plan_.shares = plan::follow(plan_.shares, std::move(ideal), load);
}

void Planner::set_terms(Rate planned_by_others, Instant now) {
  RelayTerms& own = plan_.terms;
  const Rate planned = planned_by_others + plan_.rate * plan_.share_of(context_.self());
  std::vector<plan::Seller> sellers;
  for (const Peer& peer : context_.peers) {
    if (context_.is_live(peer, now) && peer.report.terms) sellers.push_back(*peer.report.terms);
  }
  own.pressure = planned / own.capacity;
  sellers.push_back(own);
  own.price = plan::next_price(own, sellers, context_.timing.relay_softness());
}

}  // namespace tallyrun::multicast
