#include "plan/relay_shares.h"

#include <cmath>

namespace tallyrun::plan {
namespace {

// More relays fan a burst out sooner, but a block is as late as the worst of them.
constexpr std::size_t kRelaysMax = 12;
constexpr double kFractionMin = 0.015;
// Some of every stream goes elsewhere, so that a burst has somewhere to spread.
constexpr double kDirectMax = 0.7;
// Prices act through reports that are two or three rounds old; a full step would overshoot.
constexpr double kPriceStep = 0.4;
constexpr int kPriceMaxInSoftness = 40;

}  // namespace

double direct_fraction(Rate relay_capacity, Rate allowance) {
  return relay_capacity >= allowance * kDirectMax ? kDirectMax : relay_capacity / allowance;
}

std::vector<RelayShare> relay_shares(std::span<const RelayOffer> offers, Duration softness) {
  Duration cost_least = Duration::max();
  for (const RelayOffer& offer : offers) {
    if (offer.spare > Rate{}) cost_least = std::min(cost_least, offer.cost);
  }
  std::vector<RelayShare> shares;
  double total = 0;
  for (const RelayOffer& offer : offers) {
    if (offer.spare <= Rate{}) continue;
    shares.push_back(
        {offer.relay, offer.spare.bytes_per_second * std::exp(-ratio(offer.cost - cost_least, softness))});
    total += shares.back().fraction;
  }
  if (shares.empty()) return shares;
  std::stable_sort(shares.begin(), shares.end(), [](auto& a, auto& b) { return a.fraction > b.fraction; });

  // Subtracting the cut-off, instead of only cutting, lets a relay enter and leave with a share of zero.
  const double cut_off =
      std::min(std::max(total * kFractionMin, shares.size() > kRelaysMax ? shares[kRelaysMax].fraction : 0.0),
               shares.front().fraction / 2);
  std::erase_if(shares, [&](const RelayShare& share) { return share.fraction <= cut_off; });
  total = 0;
  for (RelayShare& share : shares) total += share.fraction -= cut_off;
  for (RelayShare& share : shares) share.fraction /= total;
  return shares;
}

Duration next_price(Duration price, double pressure, const Market& market, Duration softness) {
  // With room in the network, a well-placed relay may be somewhat busier than the rest.
  const double target = market.pressure_mean + 0.3 * std::max(0.0, 1 - market.pressure_mean);
  const double excess = std::log(std::clamp(pressure / target, 0.5, 2.0));
  // Only differences between prices matter, so together they sink until one is zero.
  const Duration next = price + scaled(softness, kPriceStep * excess) - market.price_least / 50;
  return std::clamp<Duration>(next, 0s, kPriceMaxInSoftness * softness);
}

}  // namespace tallyrun::plan
