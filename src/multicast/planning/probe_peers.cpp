#include "multicast/planning/probe_peers.h"

namespace tallyrun::multicast {
namespace {

constexpr double kUseWithRoom = 0.85;  // of a downlink that has no queue of its own
// A peer on our own site may be reached without the uplink, and would never see its queue.
constexpr Duration kSameSite = 1500us;
constexpr std::size_t kMajority = ProbePeers::kCount / 2 + 1;
// For each member that may be lying. An estimate is back in a third of that, so most of the time is ours.
constexpr Duration kSetAsideEach = 30s;

}  // namespace

ProbePeers::ProbePeers(const Context& context)
    : context_{context},
      believed_{context.settings.uplink_hint > Rate{} ? context.settings.uplink_hint : kUnlimited} {}

// If all their downlinks are full, we would take those queues for one on our uplink. So one must have room.
void ProbePeers::choose(const measure::Capacity& uplink, Instant now) {
  question_fall(uplink, now);
  std::erase_if(set_aside_until_, [&](const auto& entry) { return entry.second <= now; });

  std::vector<MemberId> peers = context_.neighbours;
  std::erase_if(peers, [&](MemberId id) { return context_.peer(id).path.round_trip() < kSameSite; });
  if (peers.empty()) peers = context_.neighbours;
  std::stable_partition(peers.begin(), peers.end(),
                        [&](MemberId id) { return !set_aside_until_.contains(id); });
  const auto has_room = [&](MemberId id) {
    const Report& report = context_.peer(id).report;
    return !report.downlink_congested && !report.catching_up &&
           report.downlink_used < report.downlink * kUseWithRoom;
  };
  const auto nearest_end = peers.begin() + static_cast<std::ptrdiff_t>(std::min(kCount, peers.size()));
  chosen_.assign(peers.begin(), nearest_end);
  const auto roomy = std::ranges::find_if(peers, has_room);
  if (roomy >= nearest_end && roomy != peers.end()) chosen_.back() = *roomy;
}

void ProbePeers::question_fall(const measure::Capacity& uplink, Instant now) {
  believed_ = std::max(believed_, uplink.steady());
  if (uplink.is_starting() || uplink.steady() >= believed_ / 2) {
    witnesses_ = 0;
    asked_at_ = now;
    return;
  }
  if (uplink.congested_at() < asked_at_ || now - asked_at_ < context_.timing.liveness()) return;

  asked_at_ = now;
  witnesses_ += kMajority;
  const std::size_t liars = context_.hostile_neighbours_max();
  if (witnesses_ > liars) {
    believed_ = uplink.steady();
    return set_aside_until_.clear();
  }
  for (const MemberId id : chosen_)
    set_aside_until_[id] = now + static_cast<Duration::rep>(liars) * kSetAsideEach;
}

}  // namespace tallyrun::multicast
