#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

// The part of the hubs' uplinks beyond which they need help.
constexpr double kBusy = 0.6;
// Or one hub that says it is stranded would make hubs of all its neighbours.
constexpr std::size_t kHubsBeyondBridging = 192;

}  // namespace

bool HubElection::is_hub(Rate load, Instant now) {
  if (is_small(context_)) return hub_ = true;
  bridge_.update(context_, now);
  context_.report.stranded = bridge_.stranded();
  if (turn_ && now < *turn_) return hub_;
  if (turn_) {
    const Census census = take_census(now);
    if (!hub_) elected_ = now;
    const bool bridges = bridge_.needed() && (hub_ || census.hubs_unstranded < kHubsBeyondBridging);
    hub_ = bridges || (hub_ ? !is_surplus(census, load) : is_needed(census, load, now));
  } else {
    probation_ends_ =
        now + context_.timing.liveness() + context_.random.up_to(2 * context_.timing.liveness());
  }

  // The slower our fan-out, the longer we leave it to others. Never less than it takes to hear of most.
  const auto fan_out_bytes =
      static_cast<double>(context_.group.members.size() * context_.settings.datagram_bytes);
  const Duration wait = std::clamp<Duration>(100 * context_.report.uplink.time_for(fan_out_bytes), 4s, 40s);
  const Duration drawn = wait / 5 + context_.random.up_to(wait);
  turn_ = hub_ ? now : now + std::max(drawn, context_.timing.heartbeat * 3 / 4);
  return hub_;
}

HubElection::Census HubElection::take_census(Instant now) const {
  Census census;
  for (const Peer& peer : context_.peers) {
    if (!context_.is_live(peer, now)) continue;
    const Rate uplink = peer.report.uplink;
    census.live += 1;
    census.of_all += uplink;
    if (!peer.report.terms) continue;
    ++census.hubs;
    census.hubs_reached += context_.is_direct(peer, now) ? 1 : 0;
    census.hubs_unstranded += peer.report.stranded ? 0 : 1;
    census.of_hubs += uplink;
    if (uplink <= context_.report.uplink * 2) continue;
    ++census.larger_hubs;
    census.of_larger_hubs += uplink;
  }
  return census;
}

bool HubElection::is_needed(const Census& census, Rate load, Instant now) const {
  // It may hear hubs that do not hear it.
  if (census.hubs < fewest() || context_.neighbours.empty()) return true;
  // Behind cuts, the few hubs that it reaches may all lack a path to the member that it does not hear.
  const bool misses_some = census.live < static_cast<double>(context_.group.members.size());
  if (misses_some && now >= probation_ends_ && census.hubs_reached < fewest()) return true;
  const Rate own = context_.report.uplink;
  const bool hubs_are_busy = load * census.live > census.of_hubs * kBusy;
  // Meeting everybody is dear. While the others manage, that waits until a start is well over: hubs that
  // come back together then take turns, and one that keeps crashing costs nothing.
  if (now < probation_ends_ && census.hubs >= 2 * fewest() && !hubs_are_busy) return false;
  return census.of_hubs < enough() || (hubs_are_busy && own * census.live > census.of_all * 0.9);
}

// By a wide margin, and counting only larger hubs: equals would each rely on the others, and all step down.
bool HubElection::is_surplus(const Census& census, Rate load) const {
  return census.larger_hubs >= 2 * fewest() && census.of_larger_hubs > enough() * 2 &&
         load * census.live < census.of_larger_hubs * (kBusy / 2);
}

}  // namespace tallyrun::multicast
