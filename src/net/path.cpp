#include "net/path.h"

namespace tallyrun::net {
namespace {

// Older data is not acknowledged: the route that it took may have died since.
constexpr Duration kAckLife = 1s;
// An answer may have to wait for the peer's own next round, if the way back is broken too.
constexpr Duration kChallengeLife = 2 * Path::kRoundPauseMax;
// Of one round's challenges, only the first to arrive is answered.
constexpr Duration kResponsePause = Path::kRoundPauseStep / 2;

}  // namespace

Duration Path::unanswered_for(Instant now) const {
  return rounds() > 2 && is_busy(now) ? now - search_->began : Duration{};
}

void Path::set_listed(std::vector<Listed> listed, Instant now) {
  if (std::ranges::is_permutation(listed, listed_)) return;
  listed_ = std::move(listed);
  if (route_) return_at_ = now;
  return_pause_ = kReturnPauseMin;
  on_news(now);
}

void Path::on_connected(const Endpoint& far_end, Instant now) {
  far_end_ = far_end;
  on_news(now);
}

void Path::on_moved(const Endpoint& far_end, Instant now) {
  route_.reset();
  search_.reset();
  return_at_ = kNever;
  on_connected(far_end, now);
}

// The first route needs no challenge if the key exchange went the same way, which saves a round trip.
void Path::on_news(Instant now) {
  if (search_) search_->next_round = std::min(search_->next_round, search_->last_round + kPatience);
  if (route_) return;
  auto shown = std::ranges::find(listed_, far_end_, &Listed::endpoint);
  if (shown == listed_.end()) {
    shown = std::ranges::find(listed_, far_end_.address(),
                              [](const Listed& listed) { return listed.endpoint.address(); });
  }
  if (shown != listed_.end()) use({shown->endpoint}, now);
}

void Path::on_needed(Instant now) {
  needed_at_ = now;
  if (search_ || (route_ && now < confirmed_at_ + host_.ack_interval)) return;
  search_ = Search{.began = now, .next_round = route_ ? now + kPatience : now, .last_round = now};
}

void Path::on_large(Instant now) {
  if (listed_.size() > 1 && trial_at_ == kNever)
    trial_at_ = std::max(now, tried_at_ + kTrialPause * host_.ack_interval);
}

bool Path::take_ack(Instant now) {
  if (now >= data_at_ + kAckLife) return false;
  acked_at_ = now;
  return true;
}

Path::Sendings Path::on_data(Instant now) {
  data_at_ = now;
  if (!route_ || now < acked_at_ + host_.ack_interval) return {};
  return {{*route_}};
}

void Path::on_ack(Instant now) {
  if (!route_) return;
  confirmed_at_ = now;
  search_.reset();
}

Path::Sendings Path::on_message(PathMessage message, Instant now) {
  on_response(message.response, now);
  if (message.challenge == 0 || now < responded_at_ + kResponsePause) return {};
  peers_challenge_ = message.challenge;
  responded_at_ = now;
  // A response is not acknowledged. So if its own route is in doubt, it carries a challenge at once.
  on_needed(now);
  if (search_ && search_->rounds == 0) {
    search_->next_round = now;
    return poll(now);
  }
  return route_ ? Sendings{{*route_, {.response = peers_challenge_}}} : Sendings{};
}

void Path::on_response(std::uint64_t number, Instant now) {
  const auto answered = std::ranges::find(challenges_, number, &Challenge::number);
  if (answered == challenges_.end()) return;
  const Route route = answered->route;
  const bool carries_more = answered->is_padded && trials_ > kTrialsMax;
  if (!route_ || rounds() > 0 || carries_more || cost_of(route) < cost_of(*route_)) use(route, now);
  if (route == *route_ && answered->is_padded) {
    trials_ = 0;
    trial_at_ = kNever;
  }
  if (route == *route_) on_ack(now);
  // Which closes the spare ports that have lost.
  std::erase_if(challenges_, [&](const Challenge& it) { return it.number == number || it.route.from; });
}

void Path::use(Route route, Instant now) {
  if (route == route_) return;
  route_ = std::move(route);
  return_pause_ = kReturnPauseMin;
  return_at_ = better_routes().empty() ? kNever : now + return_pause_;
}

bool Path::is_busy(Instant now) const {
  return (search_ || return_at_ != kNever || trial_at_ != kNever) && now < needed_at_ + kIdleAfter;
}

Path::Sendings Path::poll(Instant now) {
  std::erase_if(challenges_,
                [&](const Challenge& it) { return !is_busy(now) || now > it.sent + kChallengeLife; });
  if (!is_busy(now)) return {};
  if (search_ && now >= search_->next_round) {
    // Counted in rounds and not by the clock, so that a node that has itself stalled blames nobody.
    const int round = ++search_->rounds;
    search_->last_round = now;
    search_->next_round = now + std::min(round * kRoundPauseStep, kRoundPauseMax);
    // Most often, only an acknowledgement was lost.
    return challenge(round == 1 && route_ ? std::vector{*route_} : all_routes(now), now);
  }
  if (now >= trial_at_ && route_ && rounds() == 0) return try_full_size(now);
  if (now < return_at_) return {};
  const std::vector<Route> better = better_routes();
  return_pause_ = std::min(2 * return_pause_, kReturnPauseMax);
  return_at_ = better.empty() ? kNever : now + return_pause_;
  return challenge(better, now, /*is_padded=*/true);
}

Path::Sendings Path::try_full_size(Instant now) {
  trials_ = trials_ > kTrialsMax ? 1 : trials_ + 1;
  tried_at_ = now;
  trial_at_ = now + (trials_ > kTrialsMax ? kTrialPause * host_.ack_interval : kPatience);
  if (trials_ <= kTrialsMax) return challenge({*route_}, now, /*is_padded=*/true);
  std::vector<Route> others = all_routes(now);
  std::erase_if(others, [&](const Route& it) { return it.to == route_->to; });
  return challenge(others, now, /*is_padded=*/true);
}

// The roster's order counts first, and then the port. An address that is no longer listed comes last.
std::size_t Path::cost_of(const Route& route) const {
  const auto listed = std::ranges::find(listed_, route.to, &Listed::endpoint);
  return listed == listed_.end() ? SIZE_MAX : 2 * listed->rank + (route.from ? 1 : 0);
}

std::vector<Route> Path::better_routes() const {
  std::vector<Route> routes;
  for (const Listed& listed : listed_) {
    if (cost_of({listed.endpoint}) < cost_of(*route_)) routes.push_back({listed.endpoint});
  }
  return routes;
}

// A fresh port is a new flow to each gateway and balancer on the way, whatever they remember of the old one.
std::vector<Route> Path::all_routes(Instant now) const {
  std::vector<Route> routes;
  for (const Listed& listed : listed_) routes.push_back({listed.endpoint});
  if (route_ && std::ranges::count(routes, *route_) == 0) routes.push_back(*route_);
  for (const std::shared_ptr<const SparePort>& port : host_.fresh_ports(now)) {
    for (const Listed& listed : listed_) {
      if (can_reach(port->address, listed.endpoint)) routes.push_back({listed.endpoint, port});
    }
  }
  return routes;
}

// Each repeats the response, since the peer's challenge may have come while no route back was known.
Path::Sendings Path::challenge(const std::vector<Route>& routes, Instant now, bool is_padded) {
  Sendings sendings;
  for (const Route& route : routes) {
    challenges_.push_back({host_.draw() | 1, route, now, is_padded});
    sendings.push_back({route, {challenges_.back().number, peers_challenge_}, is_padded});
  }
  return sendings;
}

}  // namespace tallyrun::net
