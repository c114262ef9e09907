#include "multicast/planning/receiver_floor.h"

#include <numeric>
#include <utility>

namespace tallyrun::multicast {
namespace {

// A stream that is held to the floor shows a tenth of its demand. This allows for twice that.
constexpr double kDemandPerTraffic = 2 / ReceiverFloor::kPart;
// Clients that are refused back off, so the load that shows would sink with the floor. It counts as at least
// this part of the links.
constexpr double kLoadLeast = 0.1;
// Untried downlinks all grow with the traffic, and at any load a member that keeps up with them is not slow.
constexpr double kOfUsualIntake = 0.5;

std::vector<Rate> sorted(std::span<const plan::Site> sites, Rate plan::Site::*link) {
  std::vector<Rate> rates;
  for (const plan::Site& site : sites) rates.push_back(site.*link);
  std::ranges::sort(rates);
  return rates;
}

// What the links could carry. The `doubted` largest and smallest uplinks count as the next in rank.
Rate capacity_of(std::span<const plan::Site> sites, const Group& group) {
  const std::size_t doubted = std::max<std::size_t>(1, group.hostile_max());
  const std::size_t last = sites.size() - 1, trimmed = std::min(doubted, last / 2);
  const std::vector<Rate> uplinks = sorted(sites, &plan::Site::uplink);
  Rate sum;
  for (const Rate uplink : uplinks) sum += std::clamp(uplink, uplinks[trimmed], uplinks[last - trimmed]);
  const Rate downlink = sorted(sites, &plan::Site::downlink)[std::min(doubted, last)];
  return std::min(downlink, sum / static_cast<double>(std::max<std::size_t>(1, last)));
}

// The most that an honest member takes in.
Rate usual_intake(std::span<const plan::Site> sites, const Group& group) {
  const std::size_t last = sites.size() - 1;
  return sorted(sites, &plan::Site::downlink)[last - std::min(group.hostile_max(), last)];
}

}  // namespace

void ReceiverFloor::update(const Members& members, bool held_back, const Group& group, const Timing& timing,
                           Instant now) {
  const auto& [ids, sites, at_best] = members;
  std::vector<Rate> demands;
  demands.reserve(sites.size());
  demands.push_back(at_best[0].demand);
  for (std::size_t i = 1; i < sites.size(); ++i) {
    Member& origin = members_[ids[i]];
    origin.stream.add_since_last(static_cast<double>(std::exchange(origin.bytes, 0)), now);
    origin.stream_rate = origin.stream.rate(now);
    demands.push_back(std::min(at_best[i].demand, demand_shown(ids[i])));
  }
  const Rate offered = std::accumulate(demands.begin(), demands.end(), Rate{});
  offered_ = held_back ? std::max(offered_, offered) : offered;

  const Rate capacity = capacity_of(sites, group);
  unhindered_ = std::min(offered_, capacity);
  const Rate known = std::max(unhindered_, capacity * kLoadLeast) * kPart;
  const Rate on_trial = trial_floor(members, known, group, timing, now);
  rate_ =
      std::max(group.receiver_floor > Rate{} ? group.receiver_floor : std::max(known, on_trial), kTrickle);

  for (std::size_t i = 0; i < sites.size(); ++i) {
    // Whoever can take in all the other streams holds nobody back.
    const Rate enough = std::min(rate_, offered_ - demands[i]);
    const Rate needed = std::max(std::min(enough, std::max(unhindered_, on_trial)), kTrickle);
    judge(members_[ids[i]], sites[i].downlink, needed, needed <= on_trial, timing, now);
  }
}

// The floor if the untried links have no limit. Letting the origins go would cost an honest receiver a
// backlog, so padding first gets some time to show their limits.
Rate ReceiverFloor::trial_floor(const Members& members, Rate known, const Group& group, const Timing& timing,
                                Instant now) {
  const Rate possible = std::min(offered_, capacity_of(members.at_best, group));
  const Rate usual = usual_intake(members.reported, group);
  const Rate floor = std::min(possible * kPart, usual * kOfUsualIntake);
  const Duration passed = std::min(now - std::exchange(updated_at_, now), timing.heartbeat);
  padding_ = {};
  if (floor <= std::max(known, std::ranges::min(members.reported, {}, &plan::Site::downlink).downlink))
    return {};
  untried_for_ += passed;
  if (untried_for_ > timing.standing_queue() && untried_for_ <= timing.sanction()) padding_ = usual;
  return untried_for_ > timing.sanction() ? floor : Rate{};
}

// A slow member becomes absent as soon as a silent one would, and is back as soon once it is faster, or a
// trial is over. If only the load has fallen, it waits longer, or each burst of load would begin at its pace.
void ReceiverFloor::judge(Member& member, Rate intake, Rate needed, bool is_trial, const Timing& timing,
                          Instant now) {
  const bool is_below = intake < needed;
  if (is_below) member.missed = is_trial ? Rate{} : member.absent ? std::max(member.missed, needed) : needed;
  if (is_below == member.absent || member.agreed_at == kLongAgo) member.agreed_at = now;
  const Duration wait = is_below || intake >= member.missed ? timing.liveness() : timing.sanction();
  if (now - member.agreed_at < wait) return;
  member.absent = is_below;
  member.agreed_at = now;
}

Rate ReceiverFloor::demand_shown(MemberId origin) const {
  const Member* const found = members_.find(origin);
  return found == nullptr ? Rate{} : found->stream_rate * kDemandPerTraffic;
}

bool ReceiverFloor::is_absent(MemberId member) const {
  const Member* const found = members_.find(member);
  return found != nullptr && found->absent;
}

}  // namespace tallyrun::multicast
