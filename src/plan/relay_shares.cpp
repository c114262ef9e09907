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
constexpr double kPriceStep = 0.25;
constexpr int kPriceMaxInSoftness = 30;
constexpr double kSpareMin = 0.05;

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

Duration next_price(const Seller& seller, std::span<const Seller> market, Duration softness) {
  Rate spare{1};
  Rate pressed;
  Rate priced;
  for (const Seller& other : market) {
    spare += other.spare;
    pressed += other.spare * other.pressure;
    priced += other.spare * to_seconds(other.price);
  }
  const double pressure_mean = pressed / spare;
  const Duration price_mean = from_seconds(priced / spare);
  if (seller.spare <= seller.capacity * kSpareMin) return price_mean;

  // With room in the network, a well-placed relay may be somewhat busier than the rest.
  const double target = pressure_mean + 0.3 * std::max(0.0, 0.95 - pressure_mean);
  // Only the spare part of the load answers to the price.
  const double excess = std::clamp((seller.pressure / target - 1) * (seller.capacity / seller.spare), -0.7, 0.7);
  // Only differences between prices matter. With room, they rest on zero, and a slow relay cannot buy
  // itself work. Without, they float, so that an idle relay can undercut the others at once.
  const double fullness = std::clamp((pressure_mean - 0.8) / 0.1, 0.0, 1.0);
  const Duration lift = (scaled(softness, fullness * kPriceMaxInSoftness / 2) - price_mean) / 30;
  return std::clamp<Duration>(seller.price + scaled(softness, kPriceStep * excess) + lift, 0s, kPriceMaxInSoftness * softness);
}

}  // namespace tallyrun::plan
