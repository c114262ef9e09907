#include "multicast/planner.h"

#include <numeric>

namespace tallyrun::multicast {
namespace {

// Keeps every ratio of rates a number, and every stream moving.
constexpr Rate kTrickle{100};

}  // namespace

// This node comes first.
std::vector<plan::Site> Planner::sites(std::vector<MemberId>& members, Instant now) const {
  std::vector<plan::Site> sites;
  const auto add = [&](const Peer& peer, const Report& report) {
    members.push_back(peer.id);
    sites.push_back(
        {report.output, std::max(report.intake, context_.group.receiver_floor), report.demand, peer.weight});
  };
  add(context_.peer(context_.self()), context_.report);
  for (const Peer& peer : context_.peers) {
    if (context_.is_live(peer, now)) add(peer, peer.report);
  }
  return sites;
}

void Planner::solve_rates(Instant now) {
  std::vector<MemberId> members;
  std::vector<plan::Site> sites = this->sites(members, now);
  copies_ = std::max<std::size_t>(1, sites.size() - 1);
  const auto most_of = [&](const plan::Site& site) {
    return context_.settings.relaying ? site.uplink : site.uplink / static_cast<double>(copies_);
  };
  Rate output_total;
  plan_.intake_least = kUnlimited;
  for (std::size_t i = 0; i < sites.size(); ++i) {
    sites[i].demand = std::min(sites[i].demand, most_of(sites[i]));
    output_total += sites[i].uplink;
    if (i == 0 || sites[i].downlink >= plan_.intake_least) continue;
    plan_.intake_least = sites[i].downlink;
    plan_.limiting_member = members[i];
  }

  const std::vector<Rate> fair = plan::guarded_rates(sites);
  plan_.fair_rates.assign(context_.peers.size(), Rate{});
  for (std::size_t i = 0; i < sites.size(); ++i) plan_.fair_rates[index_of(members[i])] = fair[i];
  plan_.total = std::accumulate(fair.begin(), fair.end(), Rate{});
  plan_.rate = fair[0];

  sites[0].demand = std::min(most_of(sites[0]), context_.settings.stream_rate_max);
  plan_.allowance = std::max(plan::guarded_rates(sites)[0], kTrickle);
  for (std::size_t i = 1; i < sites.size(); ++i) sites[i].uplink = kUnlimited;
  plan_.ceiling = std::max(plan::guarded_rates(sites)[0], plan_.allowance);
  const std::size_t others = context_.group.members.size() - 1;
  // The far members' keys come last, and in a small network each of them is much of the plan.
  const bool starting = now - started_ < 6 * context_.timing.horizon;
  if (others == 0) {
    plan_.allowance = plan_.ceiling = context_.settings.stream_rate_max;
  } else if (sites.size() * 2 <= others + 1 ||
             (starting && context_.neighbours.size() < std::min<std::size_t>(others, 16))) {
    isolated_ = now;
    // Starting, or cut off. What we admit now, we may have to send to each of the others ourselves, on top
    // of the live stream.
    plan_.ceiling =
        std::min(plan_.ceiling, std::max(context_.report.output / static_cast<double>(4 * others), kTrickle));
    plan_.allowance = std::min(plan_.allowance, plan_.ceiling);
  }
  output_each_ = std::max(output_total / static_cast<double>(copies_), kTrickle);
  name_limit();

  // Each byte of our own stream takes one copy of our uplink, whoever makes the other copies.
  const Rate output = context_.report.output;
  const bool relays = context_.settings.relaying && copies_ > 1;
  plan_.terms.capacity = std::max(relays ? (output - plan_.rate) / static_cast<double>(copies_ - 1)
                                         : output / static_cast<double>(copies_),
                                  kTrickle);
  if (sites.size() == 1) plan_.terms.capacity = kUnlimited;
}

void Planner::name_limit() {
  const Report& own = context_.report;
  const bool uplinks_full = plan_.total > output_each_ * 0.97;
  plan_.downlink_overflows =
      plan_.total > plan_.intake_least * 0.9 && context_.peer(plan_.limiting_member).report.sees_loss;
  plan_.contended = uplinks_full || plan_.total > plan_.intake_least * 0.9;
  if (plan_.allowance >= own.demand) {
    plan_.limit = Limit::kDemand;
  } else if (plan_.allowance >= context_.settings.stream_rate_max * 0.99) {
    plan_.limit = Limit::kOperator;
  } else if (plan_.allowance >= own.output * 0.97 || !context_.settings.relaying) {
    plan_.limit = Limit::kOwnUplink;
  } else {
    plan_.limit = uplinks_full ? Limit::kUplinks : Limit::kDownlink;
  }
}

Duration Planner::fan_out_time(Rate capacity) const {
  return std::min(capacity.time_for(context_.datagram_payload()), 4 * context_.timing.horizon);
}

std::vector<plan::RelayOffer> Planner::offers(Instant now) const {
  const auto cost = [&](const RelayTerms& terms, Duration round_trips) {
    return round_trips / 2 + fan_out_time(terms.capacity) + terms.price;
  };
  std::vector<plan::RelayOffer> offers{
      {context_.self(), plan_.terms.spare, cost(plan_.terms, context_.report.round_trip_max)}};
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
                      cost(*terms, peer.path.round_trip() + peer.report.round_trip_max) + distaste});
  }
  return offers;
}

void Planner::solve_shares(bool retiring, Instant now) {
  recent_rates_ = {plan_.rate, recent_rates_[0], recent_rates_[1]};
  plan_.rate_announced = *std::min_element(recent_rates_.begin(), recent_rates_.end());
  usual_rate_ += (plan_.rate - usual_rate_) * (plan_.limit == Limit::kDemand ? 0.08 : 0.4);
  usual_total_ += (plan_.total - usual_total_) * 0.2;

  // A quiet origin plans for an average one's stream, so that its bursts have somewhere to go.
  const Rate planned_for = std::max({usual_rate_, usual_total_ / static_cast<double>(copies_ + 1), kTrickle});
  const double load = usual_total_ / output_each_;
  plan_.has_room = load < 0.9 && usual_total_ < plan_.intake_least * 0.8;
  const double block_length =
      ratio(plan_.allowance.time_for(context_.block_bytes_usual), context_.timing.horizon);
  usual_block_length_ += (std::min(block_length, 2.0) - usual_block_length_) * 0.05;
  const plan::OwnRelay own{plan_.terms.capacity, usual_block_length_};
  // Who comes back knows no prices yet. Its own would be so low that everyone piled onto it.
  const bool newcomer = now - isolated_ < 2 * context_.timing.heartbeat + context_.timing.horizon;
  plan_.terms.spare = newcomer ? Rate{} : own.spare(usual_rate_);
  const std::vector<plan::RelayOffer> offers = this->offers(now);
  std::vector<plan::RelayShare> ideal = plan::relay_shares(offers, context_.timing.relay_softness());
  plan::add_direct(ideal, context_.self(), own.direct_fraction(planned_for, load));
  std::erase_if(plan_.shares, [&](const plan::RelayShare& share) {
    return std::none_of(offers.begin(), offers.end(),
                        [&](auto& offer) { return offer.relay == share.relay; });
  });
  plan_.shares = plan::follow(plan_.shares, std::move(ideal), load);

  set_terms(now);
  if (retiring || !context_.settings.relaying) plan_.terms.spare = {};
  context_.report.terms = election_.is_hub(plan_.total, now) ? std::optional{plan_.terms} : std::nullopt;
}

void Planner::set_terms(Instant now) {
  RelayTerms& own = plan_.terms;
  Rate planned = plan_.rate * plan_.share_of(context_.self());
  std::vector<plan::Seller> sellers;
  for (const Peer& peer : context_.peers) {
    if (!context_.is_live(peer, now)) continue;
    planned += std::min(peer.planned, own.capacity * 4);
    if (peer.report.terms) sellers.push_back(*peer.report.terms);
  }
  own.pressure = planned / own.capacity;
  sellers.push_back(own);
  own.price = plan::next_price(own, sellers, context_.timing.relay_softness());
}

}  // namespace tallyrun::multicast
