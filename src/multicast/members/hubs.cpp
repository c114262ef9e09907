#include "multicast/members/hubs.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

// The part of the hubs' uplinks beyond which they need help, and that beyond which small uplinks must help
// too.
constexpr double kBusy = 0.6, kFull = 0.85;
// With this many, no more become hubs as bridges. Otherwise one hub that falsely says it is stranded could
// make hubs of all its neighbours.
constexpr std::size_t kHubsBeyondBridging = 192;
// A member leaves the job to others for as long as it would take to send each so many datagrams, so that
// large uplinks come first. The wait is drawn from a fifth of that upwards, or all equals would step in at
// once.
constexpr int kFanOutsToWait = 100, kWaitDivisorMin = 5;
constexpr Duration kWaitMin = 4s, kWaitMax = 40s;
constexpr double kUplinkToHelp = 0.9;        // of the mean: a smaller one would not relieve busy hubs
constexpr double kUplinkWhenFull = 0.125;    // all smaller ones together have less than this part
constexpr std::size_t kMembersPerPlace = 8;  // of the largest network in which all are hubs

}  // namespace

// What the hubs should have together: by default 64 times our own uplink.
Rate HubElection::enough() const {
  return context_.report.uplink * (static_cast<double>(context_.settings.all_hubs_up_to) * 2 / 3);
}

// However large they are, some may die or lie: by default six.
std::size_t HubElection::fewest() const {
  constexpr std::size_t kMembersPerHub = 16;
  return std::max<std::size_t>(2, context_.settings.all_hubs_up_to / kMembersPerHub);
}

// The time to send one datagram to everybody.
Duration HubElection::step_at(Rate uplink) const {
  return uplink.time_for(static_cast<double>(context_.group.members.size() * context_.datagram_bytes));
}

// Each member keeps its ticket for life, so a change of roster seldom changes the draw. Were a third of the
// members in league, they would hold all twelve places in one network of half a million.
bool HubElection::is_drawn() const {
  const Group& group = context_.group;
  const auto ticket = [&](MemberId id) { return Random{group.lot ^ Random{index_of(id)}.next()}.next(); };
  const auto ahead = std::ranges::count_if(
      group.members,
      [&, own = ticket(context_.self())](const Group::Member& member) { return ticket(member.id) < own; });
  return std::cmp_less(ahead, std::max<std::size_t>(1, context_.settings.all_hubs_up_to / kMembersPerPlace));
}

bool HubElection::is_hub(Rate load, bool may_meet, Instant now) {
  if (is_small(context_)) return hub_ = true;
  overdue_since_ = context_.report.overdue ? std::min(overdue_since_, now) : kNever;
  searches_ = overdue_since_ < now - 2 * context_.timing.settling() && (searches_ || may_meet);
  return is_elected(load, may_meet, now) || searches_;
}

bool HubElection::is_elected(Rate load, bool may_meet, Instant now) {
  bridge_.update(context_, now);
  if (turn_ && now < *turn_) return hub_;
  if (turn_) {
    const Census census = take_census(now);
    if (!hub_) elected_ = now;
    const bool bridges = bridge_.needed() && (hub_ || census.hubs_unstranded < kHubsBeyondBridging);
    hub_ =
        is_drawn() || bridges || (hub_ ? !is_surplus(census, load) : is_needed(census, load, may_meet, now));
  } else {
    probation_ends_ = now + context_.timing.liveness() + random_.up_to(2 * context_.timing.liveness());
  }

  const Duration wait = std::clamp(kFanOutsToWait * step_at(context_.report.uplink), kWaitMin, kWaitMax);
  const Duration drawn = wait / kWaitDivisorMin + random_.up_to(wait);
  turn_ = hub_ ? now : now + std::max(drawn, context_.timing.most_heard());
  return hub_;
}

HubElection::Census HubElection::take_census(Instant now) const {
  Census census;
  for (const Peer& peer : context_.peers) {
    if (!context_.is_live(peer, now)) continue;
    const Rate uplink = peer.report.uplink;
    census.live += 1;
    census.of_all += uplink;
    if (!peer.report.is_hub()) continue;
    ++census.hubs;
    census.hubs_reached += context_.is_direct(peer, now) ? 1 : 0;
    census.hubs_unstranded += peer.report.stranded ? 0 : 1;
    if (now < peer.misconduct.unused_until) continue;
    census.of_hubs += uplink;
    if (uplink <= context_.report.uplink * 2) continue;
    ++census.larger_hubs;
    census.of_larger_hubs += uplink;
  }
  return census;
}

bool HubElection::has_larger_hubs_to_spare(const Census& census) const {
  return census.larger_hubs >= 2 * fewest() && census.of_larger_hubs > enough() * 2;
}

// It takes so long to fan out one datagram that Routes would pass it over, even with the larger hubs' queues
// at their target. So it cannot relieve them, however busy they are.
bool HubElection::is_outclassed(const Census& census) const {
  constexpr int kStepsThroughBusyHub = 4;
  if (!has_larger_hubs_to_spare(census)) return false;
  const Rate larger = census.of_larger_hubs / static_cast<double>(census.larger_hubs);
  return step_at(context_.report.uplink) >
         kStepsThroughBusyHub * step_at(larger) + context_.timing.queue_spread();
}

bool HubElection::is_needed(const Census& census, Rate load, bool may_meet, Instant now) const {
  // Without neighbours, the hubs that we hear of do not hear us, and are no help.
  if (census.hubs < fewest() || context_.neighbours.empty()) return true;
  // After a cut, the few hubs that we reach may all lack a path to a member that we do not hear. And where
  // they carry every heartbeat, they may still store nothing that we could fetch.
  const bool misses_some = census.live < static_cast<double>(context_.group.members.size());
  if ((misses_some || may_meet) && now >= probation_ends_ && census.hubs_reached < fewest()) return true;
  if (!may_meet || is_outclassed(census)) return false;
  const Rate own = context_.report.uplink;
  const bool hubs_are_busy = load * census.live > census.of_hubs * kBusy;
  // A new hub exchanges keys with everybody. While the others manage, a node that has just started waits with
  // that. So hubs that restart together take turns, and one that keeps crashing costs nothing.
  if (now < probation_ends_ && census.hubs >= 2 * fewest() && !hubs_are_busy) return false;
  const double least = load * census.live > census.of_hubs * kFull ? kUplinkWhenFull : kUplinkToHelp;
  return census.of_hubs < enough() || (hubs_are_busy && own * census.live > census.of_all * least);
}

// A hub steps down only by a wide margin, and counts only larger hubs. Equals would each rely on the others,
// and all step down together.
bool HubElection::is_surplus(const Census& census, Rate load) const {
  return is_outclassed(census) ||
         (has_larger_hubs_to_spare(census) && load * census.live < census.of_larger_hubs * (kBusy / 2));
}

}  // namespace tallyrun::multicast
