#include "plan/relay_shares.h"

#include <cmath>

namespace tallyrun::plan {
namespace {

// More relays fan a burst out sooner, but a block is as late as the worst of them.
constexpr std::size_t kRelaysMax = 20;
// A relay that would get less of a stream is not worth its receipts.
constexpr double kFractionMin = 0.012;
// How much of a stream may lie elsewhere than it ideally would: the least, and what room adds at most.
constexpr double kSlackMin = 0.012;
constexpr double kSlackOfRoomMax = 0.06;

// Prices act through reports that are two or three rounds old; a full step would overshoot.
constexpr double kPriceStep = 0.15;
constexpr int kPriceMaxInSoftness = 30;

// Some of every stream goes elsewhere, so that a burst has somewhere to spread.
double direct_max(double block_length) { return std::clamp(0.95 - 0.8 * block_length, 0.1, 0.6); }

void add_to(std::vector<RelayShare>& shares, MemberId relay, double fraction) {
  const auto found =
      std::find_if(shares.begin(), shares.end(), [&](auto& share) { return share.relay == relay; });
  found == shares.end() ? shares.push_back({relay, fraction}) : void(found->fraction += fraction);
}

void normalise(std::vector<RelayShare>& shares) {
  double total = 0;
  for (const RelayShare& share : shares) total += share.fraction;
  for (RelayShare& share : shares) share.fraction /= total;
}

// Of pressure and price, weighted by what is spare.
std::pair<double, Duration> means_of(std::span<const Seller> market) {
  Rate spare{1};
  Rate pressed;
  Rate priced;
  for (const Seller& seller : market) {
    spare += seller.spare;
    pressed += seller.spare * seller.pressure;
    priced += seller.spare * to_seconds(seller.price);
  }
  return {pressed / spare, from_seconds(priced / spare)};
}

}  // namespace

double OwnRelay::direct_fraction(Rate stream, double load) const {
  const double need = std::clamp((load - 0.5) / 0.45, 0.0, 1.0);
  return std::min(direct_max(block_length), need * (capacity / stream));
}

Rate OwnRelay::spare(Rate stream) const {
  return std::max(Rate{}, capacity - stream * direct_max(block_length));
}

void add_direct(std::vector<RelayShare>& shares, MemberId origin, double direct) {
  if (shares.empty()) direct = 1;
  for (RelayShare& share : shares) share.fraction *= 1 - direct;
  add_to(shares, origin, direct);
}

double share_of(std::span<const RelayShare> shares, MemberId relay) {
  const auto found =
      std::find_if(shares.begin(), shares.end(), [&](auto& share) { return share.relay == relay; });
  return found == shares.end() ? 0 : found->fraction;
}

std::vector<RelayShare> follow(std::span<const RelayShare> present, std::vector<RelayShare> ideal,
                               double load) {
  if (present.empty()) return ideal;
  double distance = 1;
  for (const RelayShare& share : present) distance -= std::min(share.fraction, share_of(ideal, share.relay));
  const double slack = kSlackMin + std::clamp((1 - load) / 2, 0.0, kSlackOfRoomMax);
  const double kept = slack / std::max(distance, slack);

  for (RelayShare& share : ideal) share.fraction *= 1 - kept;
  for (const RelayShare& share : present) add_to(ideal, share.relay, share.fraction * kept);
  std::erase_if(ideal, [](const RelayShare& share) { return share.fraction < kFractionMin / 10; });
  normalise(ideal);
  return ideal;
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
  for (RelayShare& share : shares) share.fraction -= cut_off;
  normalise(shares);
  return shares;
}

Duration next_price(const Seller& seller, std::span<const Seller> market, Duration softness) {
  const auto [pressure_mean, price_mean] = means_of(market);
  if (seller.spare <= Rate{}) return price_mean;  // which is where a newcomer starts, too

  // With room in the network, a well-placed relay may be somewhat busier than the rest.
  const double room = std::max(0.0, 1 - pressure_mean);
  const double target =
      std::clamp(seller.pressure, pressure_mean * 0.993 - 0.4 * room, pressure_mean * 1.007 + 0.25 * room);
  // Only the spare part of the load answers to the price.
  const double excess =
      seller.pressure == target
          ? 0
          : std::clamp((seller.pressure / std::max(target, 0.01) - 1) * (seller.capacity / seller.spare),
                       -0.7, 2.0);
  // Only differences between prices matter. With room, they rest on zero, and a slow relay cannot buy
  // itself work. Without, they float, so that an idle relay can undercut the others at once.
  const double fullness = std::clamp((pressure_mean - 0.8) / 0.1, 0.0, 1.0);
  const Duration lift = (scaled(softness, fullness * kPriceMaxInSoftness / 2) - price_mean) / 60;
  return std::clamp<Duration>(seller.price + scaled(softness, kPriceStep * excess) + lift, 0s,
                              kPriceMaxInSoftness * softness);
}

}  // namespace tallyrun::plan
