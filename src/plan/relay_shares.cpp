#include "plan/relay_shares.h"

#include <cmath>

namespace tallyrun::plan {
namespace {

// More relays fan a burst out sooner, but a block is as late as the worst of them.
constexpr std::size_t kRelaysMax = 20;
// A relay that would get less of a stream is not worth its receipts.
constexpr double kFractionMin = 0.012;
constexpr double kFractionDropped = kFractionMin / 40;  // a share that is fading out ends here
// An origin's relays have this many times its stream to spare. Other origins and its own bursts need the
// rest.
constexpr double kRoomPerStream = 1.5;
// How much of a stream may go through other relays than the ideal ones: the least, and what spare uplink
// adds.
constexpr double kSlackMin = 0.012, kSlackOfRoomMax = 0.06;
// Origins begin to use their own uplinks at the first load, and use them fully after this much more.
constexpr double kLoadForDirect = 0.5, kLoadRamp = 0.45;

// Prices act through reports that are two or three rounds old; a full step would overshoot.
constexpr double kPriceStep = 0.15;
constexpr int kPriceMaxInSoftness = 30;  // e^-30 of a share is nothing
// A price rests while the relay's pressure is in a band around the mean. Room in the network widens the band,
// and more downwards: a distant relay may idle, while a well-placed one may be only somewhat busier.
constexpr double kBandLow = 0.993, kBandHigh = 1.007, kRoomBelow = 0.4, kRoomAbove = 0.25;
// Bounds on one step's error. A price rises faster than it falls, since overload costs latency.
constexpr double kExcessMin = -0.7, kExcessMax = 2;
// Only differences between prices matter. Below the first pressure they rest on zero, so that a slow relay
// cannot buy itself work. Above it their mean moves to mid-range over some heartbeats, so that an idle relay
// can undercut the others at once.
constexpr double kPressureToFloat = 0.8, kPressureRamp = 0.1;
constexpr int kHeartbeatsToFloat = 60;

// The most of its stream that an origin sends directly. The rest keeps relays ready for a burst, and the
// longer a block lasts, the more relays must share it.
double direct_max(double block_length) {
  constexpr double kAtZero = 0.95, kPerRoundTrip = 0.8, kMost = 0.3;
  return std::clamp(kAtZero - kPerRoundTrip * block_length, 0.0, kMost);
}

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

// All offers that cost no more than `level` count in full.
Rate worth_of(const RelayOffer& offer, Duration level, Duration softness) {
  return offer.spare * std::exp(-ratio(std::max(offer.cost, level) - level, softness));
}

// The lowest at which the offers are worth so much together, or else one at which all count in full.
Duration level_for(Rate room, std::span<const RelayOffer> offers, Duration softness) {
  const auto [cheapest, dearest] = std::ranges::minmax(offers, {}, &RelayOffer::cost);
  Duration low = cheapest.cost, high = dearest.cost;
  for (Duration level = low; high - low > 1us; level = low + (high - low) / 2) {
    Rate worth;
    for (const RelayOffer& offer : offers) worth += worth_of(offer, level, softness);
    (worth < room ? low : high) = level;
  }
  return high;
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
  const double need = std::clamp((load - kLoadForDirect) / kLoadRamp, 0.0, 1.0);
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
  std::erase_if(ideal, [](const RelayShare& share) { return share.fraction < kFractionDropped; });
  normalise(ideal);
  return ideal;
}

double spread_for(double block_length) {
  constexpr double kAtOneRoundTrip = 0.9;
  return 1 + kAtOneRoundTrip * block_length * block_length;
}

std::vector<RelayShare> relay_shares(std::span<const RelayOffer> offers, Rate stream, Duration softness,
                                     double spread) {
  std::vector<RelayOffer> ranked;
  std::ranges::copy_if(offers, std::back_inserter(ranked), [](auto& offer) { return offer.spare > Rate{}; });
  if (ranked.empty()) return {};
  const Rate room = stream * kRoomPerStream;
  const Duration level = level_for(room, ranked, softness);
  const auto weight = [&](const RelayOffer& offer) { return worth_of(offer, level, softness); };
  std::ranges::stable_sort(ranked, std::greater{}, weight);

  std::vector<RelayShare> shares;
  Rate total, spare, least_needed;
  for (const RelayOffer& offer : ranked) {
    shares.push_back({offer.relay, weight(offer).bytes_per_second});
    total += weight(offer);
    if (spare <= room) least_needed = weight(offer);
    spare += offer.spare;
  }

  // Subtracting the cut-off, instead of only cutting, lets a relay enter and leave with a share of zero.
  const auto most = static_cast<std::size_t>(kRelaysMax * spread);
  const Rate too_little = std::max(total * kFractionMin / (spread * spread),
                                   ranked.size() > most ? weight(ranked[most]) : Rate{});
  const double cut_off = std::min(too_little, least_needed / 2).bytes_per_second;
  std::erase_if(shares, [&](const RelayShare& share) { return share.fraction <= cut_off; });
  for (RelayShare& share : shares) share.fraction -= cut_off;
  normalise(shares);
  return shares;
}

Duration next_price(const Seller& seller, std::span<const Seller> market, Duration softness) {
  const auto [pressure_mean, price_mean] = means_of(market);
  if (seller.spare <= Rate{}) return price_mean;  // which is where a newcomer starts, too

  const double room = std::max(0.0, 1 - pressure_mean);
  const double target = std::clamp(seller.pressure, pressure_mean * kBandLow - kRoomBelow * room,
                                   pressure_mean * kBandHigh + kRoomAbove * room);
  // Only the spare part of the load answers to the price.
  const double error =
      (seller.pressure / std::max(target, kPressureMin) - 1) * (seller.capacity / seller.spare);
  const double excess = seller.pressure == target ? 0 : std::clamp(error, kExcessMin, kExcessMax);
  const double fullness = std::clamp((pressure_mean - kPressureToFloat) / kPressureRamp, 0.0, 1.0);
  const Duration lift =
      (scaled(softness, fullness * kPriceMaxInSoftness / 2) - price_mean) / kHeartbeatsToFloat;
  return std::clamp<Duration>(seller.price + scaled(softness, kPriceStep * excess) + lift, 0s,
                              kPriceMaxInSoftness * softness);
}

}  // namespace tallyrun::plan
