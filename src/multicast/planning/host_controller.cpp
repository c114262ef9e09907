#include "multicast/planning/host_controller.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

constexpr double kStretchMax = 4;  // then a round is as long as the relay's queue

}  // namespace

void HostController::on_datagram(Instant arrived, Instant now) {
  // A backlog is older than the last turn, and no rest excuses that.
  lateness_.on_read(now - std::clamp(pace_.gather_until, arrived, arrived + leeway_.gather));
  has_received_ = true;
}

void HostController::on_stored(std::size_t bytes, Duration waited, Instant now) {
  stored_bytes_ += bytes;
  syncs_.on_stored(bytes);
  lateness_.on_stored(waited - pace_.store_interval - Timing::storing_usual(), now);
}

bool HostController::poll(bool shallow, Instant now) {
  constexpr double kRetriesPerDatagram = 0.1;  // when the lateness is just tolerated
  constexpr Rate kRetriesMin{2};               // so that a host that is late for good still gets everything
  if (!lateness_.poll(now)) return false;
  leeway_ = leeway_for(shallow);
  const Timing& timing = context_.timing;
  const double load =
      ratio(std::max(lateness_.worst(), timing.lateness_of_hubs), Timing::lateness_tolerated());
  const Rate datagrams = context_.report.downlink_used / static_cast<double>(context_.datagram_bytes);
  retry_rate_ = load > 1 ? std::max(datagrams * (kRetriesPerDatagram / load), kRetriesMin) : kUnlimited;
  pace_.dial_share = 1 / std::max(load, 1.0);
  return true;
}

double HostController::stretch_for(Duration lateness, double most) {
  const double excess = ratio(lateness, Timing::lateness_usual());
  return std::clamp(excess * excess, 1.0, std::max(most, 1.0));
}

Leeway HostController::leeway_for(bool shallow) const {
  constexpr double kTurnStretchMax = 4, kGatherStretchMax = 2;
  constexpr double kMembersPerStretch = 15;    // among few members, a long round is a few long bursts
  constexpr double kTurnBytesMax = 256 << 10;  // so that a turn's datagrams fit the socket and the cache
  // The trickle of a large network grows with its members. Others wait for a hub, but the rest are last
  // stops.
  constexpr Duration kGatherEachAtHub = 10us, kGatherEachElsewhere = 80us;
  const Timing& timing = context_.timing;
  const Report& own = context_.report;
  const auto members = static_cast<double>(context_.group.members.size());
  const Duration worst = lateness_.worst();

  const Duration filled = std::max(own.uplink_used, own.downlink_used).time_for(kTurnBytesMax);
  const Duration ahead = timing.sending_ahead_max(shallow);
  const Duration wanted = scaled(timing.turn_usual(), stretch_for(worst, kTurnStretchMax));
  const Duration turn = std::max(Timing::kTurnMin, std::min({wanted, filled, ahead}));
  const Duration trickle = std::min(scaled(own.is_hub() ? kGatherEachAtHub : kGatherEachElsewhere, members),
                                    timing.gather_max(own.is_hub()));
  const Duration gather = scaled(trickle, stretch_for(worst, kGatherStretchMax));
  return {
      .lateness = worst,
      .turn = turn,
      .gather = std::max(turn, std::min(gather, filled)),
      .uplink_slack = std::max<Duration>(std::min(ahead - turn, worst / 2), 0s),
      .stretch = stretch_for(timing.lateness_of_hubs, std::min(members / kMembersPerStretch, kStretchMax))};
}

// Waking costs more than handling a datagram, so while they keep coming they are left to gather. The kernel
// stamps their arrival, so no measurement suffers. A lone one is handled at once.
void HostController::end_turn(bool has_sent, Instant now) {
  constexpr int kSpansOfSilence = 3, kTurnsPerStore = 3;
  constexpr double kStoreBytes = 512 << 10;  // beside which waking a thread costs nothing
  const bool has_traffic = std::exchange(has_received_, false) || has_sent;
  const bool keeps_coming =
      has_traffic && now - std::exchange(last_traffic_, now) < kSpansOfSilence * leeway_.gather;
  if (!keeps_coming) return;
  pace_.turn_until = now + leeway_.turn;
  if (now >= pace_.gather_until) pace_.gather_until = now + leeway_.gather;
  const Duration filled = context_.report.downlink_used.time_for(kStoreBytes);
  pace_.store_interval = std::max(std::min(kTurnsPerStore * leeway_.turn, filled), leeway_.gather);
}

void HostController::judge(std::uint64_t received_bytes, Instant now) {
  const Timing& timing = context_.timing;
  const Duration span = now - judged_at_;
  if (span < timing.heartbeat / 2) return;
  judged_at_ = now;
  const auto rate = [&](std::uint64_t bytes) { return Rate::of(static_cast<double>(bytes), span); };
  const Rate received = rate(received_bytes - std::exchange(received_bytes_, received_bytes));
  const Rate stored = rate(std::exchange(stored_bytes_, 0));
  const auto [standing, backlog] = lateness_.take_standing();

  const Report& own = context_.report;
  constexpr double kOutputMin = 0.15, kIntakeMin = 0.001;  // of the links
  constexpr double kAboveUse = 1.1;                        // the use of one heartbeat is too noisy to go by
  // Sending less is worth its price only once saving work has failed, or where this host alone is late.
  // Among few members rounds do not grow, but the threshold falls all the same, or delay would pay.
  const Duration tolerated =
      scaled(Timing::lateness_tolerated(), 1 / stretch_for(timing.lateness_of_hubs, kStretchMax));
  output_.follow({span, standing, own.uplink_used, std::min(output_.rate(), own.uplink_used * kAboveUse)},
                 {tolerated, timing.news_delay(), own.uplink * kOutputMin, own.uplink});
  // Taking in less shortens only a queue of what we took in, and nobody can make up for it. So a wait
  // for a core counts only when most hubs of a large network are late, and there is no more work to save.
  const Duration curable = leeway_.stretch < kStretchMax ? backlog : standing;
  intake_.follow({span, curable, received, stored},
                 {Timing::lateness_harmful(), timing.news_delay(), own.downlink * kIntakeMin, own.downlink});
  const measure::SyncTimes::Standing syncs = syncs_.standing(now);
  // This is no guess: the limit goes straight to what the disk has shown, however much was offered.
  disk_intake_.follow(
      {.span = span, .standing = syncs.length, .passed = syncs.rate},
      {measure::SyncTimes::kTolerated, timing.news_delay(), own.downlink * kIntakeMin, own.downlink});
}

}  // namespace tallyrun::multicast
