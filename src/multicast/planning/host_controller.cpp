#include "multicast/planning/host_controller.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

constexpr double kStretchMax = 4;  // then a round is as long as the relay's queue

// Few members make few blocks, and waiting would seldom bring another.
Duration gathering_worthwhile(std::size_t members) {
  constexpr int kFewMembers = 16;
  return 500us * std::max(static_cast<int>(members) - kFewMembers, 0);
}

}  // namespace

void HostController::on_datagram(Instant arrived, Instant now) {
  // A backlog is older than the last turn, and no rest excuses that.
  lateness_.on_read(now - std::clamp(pace_.gather_until, arrived, arrived + leeway_.gather));
  if (arrived >= std::exchange(read_at_, now)) lateness_.on_caught_up();
  has_received_ = true;
}

void HostController::on_stored(std::size_t bytes, Duration waited, Instant now) {
  stored_bytes_ += bytes;
  syncs_.on_stored(bytes);
  lateness_.on_stored(waited - std::max(pace_.store_interval, leeway_.gather) - Timing::storing_usual(), now);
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

// Where cores are short, the worst wait is under ten times the mean. Beside idle ones it is a rare stall,
// which saving work would not cure. But a hub is only one sample of all, and other members are none. See
// journal/where-sixty-wait.md.
Duration HostController::from_shortage(Duration worst) const {
  constexpr int kWorstPerMean = 10;
  return context_.report.is_hub() ? std::clamp(kWorstPerMean * lateness_.mean(), worst / 2, worst) : worst;
}

// A host that waits far longer than most, and then catches up with everything, is held up by something else
// than the network's work. Doing less of that would only add to its delay. See journal/a-late-member.md.
Duration HostController::from_work(Duration wait, Duration backlog) const {
  return wait <= 2 * context_.timing.lateness_of_hubs ? wait : std::min(wait, backlog);
}

// Only what waits in the link's buffer keeps the link busy during a stall, and a stall is no shorter where
// the round trips are. But that queue delays every hop, so it does not pay for waits that are short or rare.
// See journal/a-late-thread.md.
Duration HostController::stall_to_bridge(Duration turn) const {
  const Duration most =
      std::max(context_.timing.sending_ahead_max(/*shallow=*/false), Timing::lateness_tolerated());
  return lateness_.stall() > Timing::lateness_usual() ? std::min(lateness_.stall(), most - turn) : 0s;
}

Leeway HostController::leeway_for(bool shallow) const {
  constexpr double kTurnStretchMax = 4, kGatherStretchAtHub = 2, kPunctualDivisor = 3;
  constexpr int kGatherStretchElsewhere = 4;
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
  const Duration wanted =
      scaled(timing.turn_usual(), stretch_for(from_shortage(from_work(worst, backlog_)), kTurnStretchMax));
  const Duration turn = std::max(Timing::kTurnMin, std::min({wanted, filled, ahead}));
  const Duration trickle = std::min(scaled(own.is_hub() ? kGatherEachAtHub : kGatherEachElsewhere, members),
                                    timing.gather_max(own.is_hub()));
  // Hubs starve first, and the others add little to a delay that the hubs cause anyway. So they make room.
  // While nobody is late, the delay counts for more than the wake-ups.
  const Duration late = std::max(worst, timing.lateness_of_hubs);
  const Duration least = std::min(
      trickle, scaled(timing.gather_max(false), stretch_for(late, kPunctualDivisor) / kPunctualDivisor));
  const Duration gather = own.is_hub() ? scaled(trickle, stretch_for(worst, kGatherStretchAtHub))
                                       : std::clamp(2 * late, least, kGatherStretchElsewhere * trickle);
  // Slack can fill the link's buffer twice, as a standing queue and as a burst. So the short turns of a fast
  // link earn no more of it.
  const Duration slack = std::min(ahead - (shallow ? turn : wanted), worst / 2);
  return {.lateness = worst,
          .turn = turn,
          .gather = std::max(turn, std::min(gather, filled)),
          .uplink_slack = std::max(slack, shallow ? 0s : stall_to_bridge(turn)),
          .stretch = stretch_for(from_shortage(timing.lateness_of_hubs),
                                 std::min(members / kMembersPerStretch, kStretchMax))};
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
  const Duration few_turns = kTurnsPerStore * leeway_.turn;
  pace_.spare_time = std::max(std::min(few_turns, filled), leeway_.gather);
  // Where datagrams get lost, their repair needs all the time that the promise can spare.
  const Duration affordable = context_.report.sees_loss ? few_turns : context_.timing.trips(1, 14);
  pace_.store_interval = std::min({gathering_worthwhile(context_.group.members.size()), affordable, filled});
}

void HostController::judge(std::uint64_t received_bytes, std::uint64_t sent_bytes, Instant now) {
  const Timing& timing = context_.timing;
  const Duration span = now - judged_at_;
  if (span < timing.heartbeat / 2) return;
  judged_at_ = now;
  const auto rate = [&](std::uint64_t bytes) { return Rate::of(static_cast<double>(bytes), span); };
  const Rate received = rate(received_bytes - std::exchange(received_bytes_, received_bytes));
  const Rate stored = rate(std::exchange(stored_bytes_, 0));
  const auto [standing, backlog] = lateness_.take_standing();

  const Report& own = context_.report;
  constexpr int kHeartbeatsToForgetBacklog = 16;           // or saving work would end as soon as it helped
  constexpr double kOutputMin = 0.15, kIntakeMin = 0.001;  // of the links
  constexpr double kAboveUse = 1.1;                        // the use of one heartbeat is too noisy to go by
  // Sending less is worth its price only once saving work has failed, or where this host alone is late.
  // Among few members rounds do not grow, but the threshold falls a little all the same, or delay would pay.
  constexpr double kStrictnessAmongFew = 1.5;
  const double strictness =
      std::max(leeway_.stretch, stretch_for(timing.lateness_of_hubs, kStrictnessAmongFew));
  const Duration tolerated = scaled(Timing::lateness_tolerated(), 1 / strictness);
  // The reported use is an average, which lies far below the truth just after the load or the limit has
  // risen.
  const Rate sent = std::max(rate(sent_bytes - std::exchange(sent_bytes_, sent_bytes)), own.uplink_used);
  backlog_ = std::max(backlog, backlog_ - backlog_ / kHeartbeatsToForgetBacklog);
  const Duration shortage = std::clamp(lateness_.shortage_max(), backlog, from_work(standing, backlog));
  output_.follow({span, shortage, sent, std::min(output_.rate(), sent * kAboveUse)},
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
