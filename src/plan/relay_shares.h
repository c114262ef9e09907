// How an origin splits its stream over relays.
//
// Any split that fits the relays' capacities is sustainable, so the freedom is spent on latency. Each
// origin leans towards the relays that get its bytes to the last peer soonest, and each relay asks a
// price, in time, that rises while it is asked for more than its part. Together they run Sinkhorn's
// iteration for the transportation problem, without anybody needing to know all the round trips.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/rate.h"

namespace tallyrun::plan {

struct RelayOffer {
  MemberId relay{};
  Rate spare;     // what it can rebroadcast besides the direct part of its own stream
  Duration cost;  // from the origin through it to its last peer, plus its price
};

struct RelayShare {
  MemberId relay{};
  double fraction = 0;
};

// How a member divides its own relay between its stream and the others'.
struct OwnRelay {
  Rate capacity;
  // How long one of its blocks lasts at its fair rate, in round trips. Long ones must spread to be quick.
  double block_length = 0;

  // The part of its stream that it sends directly, whatever is on offer. `load`: how full the uplinks
  // are, all together. While they have room, a small one is spared.
  double direct_fraction(Rate stream, double load) const;
  // What it offers to others. A small uplink is best filled by its own origin, who sees its queue.
  Rate spare(Rate stream) const;
};

// How many times more relays should share a block that lasts this many round trips at its origin's fair rate.
// A relay that has a large part of it would take as long, which is worse than any detour.
double spread_for(double block_length);

// Fractions that sum to 1, over a few of the offers, or nothing if nothing is spare. A relay that costs
// `softness` more gets 1/e as much. They change continuously with the offers, so noise moves little.
// A `stream` that would fill the cheapest relays by itself spills over to the next, without waiting for
// prices.
std::vector<RelayShare> relay_shares(std::span<const RelayOffer> offers, Rate stream, Duration softness,
                                     double spread = 1);

// Shrinks the shares to make room for the direct part.
void add_direct(std::vector<RelayShare>& shares, MemberId origin, double direct);
double share_of(std::span<const RelayShare> shares, MemberId relay);
// Moves the present shares only as far as it takes to be near the ideal ones, so that noise moves
// nothing. The emptier the uplinks, the less it matters how near.
std::vector<RelayShare> follow(std::span<const RelayShare> present, std::vector<RelayShare> ideal,
                               double load);

// Keeps an idle relay's pressure a divisor.
inline constexpr double kPressureMin = 0.01;

// What a relay offers. Rates count each stream byte once, not its copies.
struct Seller {
  Rate capacity;
  Rate spare;           // the capacity, less the direct part of its own stream
  double pressure = 0;  // what origins plan to send through it, over the capacity
  Duration price{};
};

// `market` is all sellers, including this one.
Duration next_price(const Seller& seller, std::span<const Seller> market, Duration softness);

}  // namespace tallyrun::plan
