#include "multicast/hubs.h"

namespace tallyrun::multicast {

bool HubElection::is_hub(Rate load, Instant now) {
  if (hub_ || is_small(context_.group)) return hub_ = true;
  if (turn_ && now < *turn_) return false;
  if (turn_ && is_needed(load, now)) return hub_ = true;

  // The slower our fan-out, the longer we leave it to others.
  const auto fan_out_bytes =
      static_cast<double>(context_.group.members.size() * context_.settings.datagram_bytes);
  const Duration wait = std::clamp<Duration>(100 * context_.report.uplink.time_for(fan_out_bytes), 4s, 40s);
  turn_ = now + wait / 5 + context_.random.up_to(wait);
  return false;
}

bool HubElection::is_needed(Rate load, Instant now) const {
  constexpr double kHubsOfEqualSize = 64;
  Rate of_hubs;
  Rate of_all;
  double live = 1;
  for (const Peer& peer : context_.peers) {
    if (!context_.is_live(peer, now)) continue;
    live += 1;
    of_all += peer.report.uplink;
    if (peer.report.terms) of_hubs += peer.report.uplink;
  }
  const Rate own = context_.report.uplink;
  const bool hubs_are_busy = load * live > of_hubs * 0.6;
  return of_hubs < own * kHubsOfEqualSize || (hubs_are_busy && own * live > of_all * 0.9);
}

}  // namespace tallyrun::multicast
