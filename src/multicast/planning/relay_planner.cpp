#include "multicast/planning/relay_planner.h"

#include "multicast/planning/survey.h"

namespace tallyrun::multicast {
namespace {

// How far each heartbeat moves the usual figures. A rate that only follows arrivals is the noisier.
constexpr double kStepOfOfferedRate = 0.08;
constexpr double kStepOfLimitedRate = 0.4;
constexpr double kStepOfTotal = 0.2;
constexpr double kStepOfBlockLength = 0.2;
constexpr double kBlockLengthMax = 2;  // in round trips; one huge block should not weigh for long
// Below these loads, second copies cannot fill the uplinks or the narrowest downlink.
constexpr double kUplinksWithRoom = 0.9, kDownlinkWithRoom = 0.8;

}  // namespace

std::vector<plan::RelayOffer> RelayPlanner::offers(double spread, Instant now) const {
  // The wider a block must spread, the less distance counts.
  const auto cost = [&](const RelayTerms& terms, Duration round_trips, Duration bias = 0s) {
    const Duration fan_out = terms.capacity.time_for(context_.datagram_payload());
    const Duration way = round_trips / 2 + std::min(fan_out, context_.timing.fan_out_time_max()) + bias;
    return scaled(way, 1 / spread) + terms.price;
  };
  // To send directly, a member that is no hub must exchange keys with everybody. That is worth it when the
  // relays are full (see direct_fraction), but not just to be sooner.
  const Rate own_spare = context_.report.is_hub() ? plan_.terms.spare : Rate{};
  std::vector<plan::RelayOffer> offers{
      {context_.self(), own_spare, cost(plan_.terms, context_.report.round_trip_farthest)}};
  if (!context_.settings.relaying || rates_.copies == 1) return offers;
  for (const MemberId id : context_.neighbours) {
    const Peer& peer = context_.peer(id);
    const std::optional<RelayTerms>& terms = peer.report.terms;
    if (!terms || !context_.is_live(peer, now) || now < peer.misconduct.unused_until) continue;
    // Each origin prefers different ones among equals, or all would take up and drop the same relay at once.
    const Duration bias = tie_break(id, context_.self(), 2 * context_.timing.relay_softness());
    offers.push_back({id, terms->spare * peer.core.part_to_send(),
                      cost(*terms, peer.path.round_trip() + peer.report.round_trip_farthest, bias)});
  }
  return offers;
}

void RelayPlanner::solve(Rate planned_by_others, double block_bytes_usual, bool retiring, Instant now) {
  follow_usual_figures(block_bytes_usual);
  plan_.terms.capacity = rates_.relay_capacity;
  const double load = usual_total_ / rates_.output_each;
  plan_.has_room = load < kUplinksWithRoom && usual_total_ < rates_.intake_least * kDownlinkWithRoom;

  const plan::OwnRelay own{plan_.terms.capacity, usual_block_length_};
  // A member that has just come back knows no prices. Its own would be so low that everyone piled onto it.
  const bool newcomer = now - rates_.isolated_at < context_.timing.price_discovery();
  const auto members = static_cast<double>(context_.group.members.size());
  const bool may_meet = plan_.meets_everyone || retries_.affords(members * RetryBudget::kHandshake, now);
  plan_.is_hub = election_.is_hub(rates_.total, may_meet, now);
  plan_.meeting = election_.is_meeting(now);
  plan_.stranded = election_.is_stranded();
  // Relaying frees the others' uplinks for a muted member's repairs, unless the first hops, which it cannot
  // keep, would take much of its downlink.
  const bool lacks_downlink = context_.report.muted && plan_.terms.capacity > context_.report.intake / 4;
  const bool unready = lacks_downlink || newcomer || context_.reaches_few || plan_.meeting;
  plan_.terms.spare = unready ? Rate{} : own.spare(usual_rate_);
  choose_relays(own, load, may_meet, now);

  set_price(planned_by_others, now);
  if (retiring || !context_.settings.relaying) plan_.terms.spare = {};
}

void RelayPlanner::follow_usual_figures(double block_bytes_usual) {
  recent_rates_ = {rates_.rate, recent_rates_[0], recent_rates_[1]};
  plan_.rate_announced = *std::min_element(recent_rates_.begin(), recent_rates_.end());
  plan_.rate_sure = std::min(plan_.rate_announced, rates_.unhindered);
  usual_rate_ += (rates_.rate - usual_rate_) *
                 (rates_.limit == Limit::kDemand ? kStepOfOfferedRate : kStepOfLimitedRate);
  usual_total_ += (rates_.total - usual_total_) * kStepOfTotal;
  const double block_length =
      ratio(rates_.allowance.time_for(block_bytes_usual), context_.timing.round_trip_max);
  usual_block_length_ += (std::min(block_length, kBlockLengthMax) - usual_block_length_) * kStepOfBlockLength;
}

void RelayPlanner::choose_relays(const plan::OwnRelay& own, double load, bool may_meet, Instant now) {
  // A quiet origin plans for an average one's stream, so that its bursts have somewhere to go.
  const Rate planned_for =
      std::max({usual_rate_, usual_total_ / static_cast<double>(rates_.copies + 1), ReceiverFloor::kTrickle});
  const double spread = plan::spread_for(usual_block_length_);
  const std::vector<plan::RelayOffer> offers = this->offers(spread, now);
  // A node that reaches few members sends nothing directly, since the rest would have to fetch it.
  const bool reaches_all = (plan_.is_hub || may_meet) && !context_.reaches_few;
  const double direct = reaches_all ? own.direct_fraction(planned_for, load) : 0;
  std::vector<plan::RelayShare> ideal =
      plan::relay_shares(offers, planned_for * (1 - direct), context_.timing.relay_softness(), spread);
  const bool meets_for_room = direct > 0 && !ideal.empty();
  plan::add_direct(ideal, context_.self(), direct);
  std::erase_if(plan_.shares, [&](const plan::RelayShare& share) {
    return std::none_of(offers.begin(), offers.end(),
                        [&](auto& offer) { return offer.relay == share.relay; });
  });
  // A member that is no hub sent directly only because it knew no relay. It stops at once, to save key
  // exchanges.
  if (!context_.report.is_hub() && plan_.share_of(context_.self()) == 1) plan_.shares.clear();
  plan_.shares = plan::follow(plan_.shares, std::move(ideal), load);
  // Knowing no relay is no reason: it hands its stream to its neighbours then, and the rest fetch it.
  plan_.meets_everyone =
      plan_.is_hub || (plan_.share_of(context_.self()) > 0 && (meets_for_room || plan_.meets_everyone));
}

void RelayPlanner::set_price(Rate planned_by_others, Instant now) {
  RelayTerms& own = plan_.terms;
  const Rate planned = planned_by_others + rates_.rate * plan_.share_of(context_.self());
  std::vector<plan::Seller> sellers;
  for (const Peer& peer : context_.peers) {
    if (context_.is_live(peer, now) && peer.report.is_hub()) sellers.push_back(*peer.report.terms);
  }
  own.pressure = planned / own.capacity;
  sellers.push_back(own);
  own.price = plan::next_price(own, sellers, context_.timing.relay_softness());
}

}  // namespace tallyrun::multicast
