#include "multicast/repair/downlink_budget.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

// Parts of the intake. Live streams and repairs fill kUse together, and the rest absorbs their bursts.
constexpr double kUse = 0.95;
constexpr double kUseSearching = 1.5;
constexpr double kLiveMin = 0.35;  // however short of memory this node is
// A node that is far behind, and that commits wait for, may take this many times as long to catch up as it
// was away. It slows the origins only as far as that needs.
constexpr double kCatchUpPerAbsence = 4.0 / 3;
constexpr double kLiveCatchingUp = kUse * kCatchUpPerAbsence / (1 + kCatchUpPerAbsence);
constexpr double kRepairsMin = 0.1;  // or a lost datagram would wait for a lull
constexpr double kRepairsBehind = 0.3;
constexpr double kEveryday = 0.8;      // a live rate above this part of the link needs no other reason
constexpr double kFloorMargin = 1.25;  // each member works the floor out for itself
constexpr double kNoise = 1.03;        // rates that differ by less count as equal

// At this part of the intake, the live chunks that come while the backlog is fetched just fit the room.
double fitting_part(double room, std::uint64_t missing) {
  return room / (room + static_cast<double>(missing) + 1);
}

}  // namespace

void DownlinkBudget::judge_backlog(const Backlog& backlog, Rate intake, const Timing& timing, Instant now) {
  // Live chunks that we could not keep would only take the downlink from the repairs.
  const bool overflows = backlog.dropped_bytes != std::exchange(backlog_, backlog).dropped_bytes;
  const bool will_overflow = fitting_part(static_cast<double>(backlog.room_bytes), backlog.bytes) < kLiveMin;
  // A shorter lag is made up for at once, since the origins' waiting batches can make up for that in turn.
  // So is what the relays leave out until they hear that a laggard is level, or it would become one again.
  const Duration brief = !is_laggard_ && now - lagged_at_ < timing.settling() ? 2s : 500ms;
  const bool lags_far = static_cast<double>(backlog.lag.bytes) > intake.bytes_in(brief);
  is_laggard_ =
      lags_far ? behind_ || backlog.has_just_returned : is_laggard_ && behind_ && backlog.lag.bytes > 0;
  muted_ = backlog.below_floor || is_laggard_ ||
           (backlog.outgrows_memory && (muted_ || overflows || will_overflow));

  if (!fetches_all()) supply_limit_ = kUnlimited;
  const double tolerated = std::min(intake, supply_limit_).bytes_in(timing.backlog_tolerated(behind_));
  judge_holders(intake, std::exchange(behind_, static_cast<double>(backlog.bytes) > tolerated), timing, now);
  judged_at_ = now;
}

double DownlinkBudget::live_part_catching_up() const {
  return is_laggard_ ? 1 - backlog_.lag.part : kLiveCatchingUp;
}

// A node that must fetch everything gets no more than it can ask for and its holders can spare, whatever its
// link. If its backlog hardly shrinks, the origins must slow down to below what it has really been
// receiving.
void DownlinkBudget::judge_holders(Rate intake, bool was_behind, const Timing& timing, Instant now) {
  constexpr double kGrowthPerSecond = 0.2;  // once it has caught up
  constexpr double kGainMin = 0.3;          // of what it receives; less takes over twice its absence
  constexpr double kSupplyMin = 0.01;       // of the intake
  const double growth = 1 + kGrowthPerSecond * to_seconds(std::min<Duration>(now - judged_at_, 1s));
  if (!behind_) supply_limit_ = supply_limit_ < intake ? supply_limit_ * growth : kUnlimited;
  if (!was_behind || !fetches_all()) {
    mark_ = {};
    marked_at_ = now + timing.backlog_discovery();
  }
  if (!behind_ || now < marked_at_) return;
  if (mark_.bytes > 0) {
    const Duration span = now - marked_at_;
    if (span < timing.backlog_trend()) return;
    // A muted relay keeps none of its first hops.
    const auto kept = [](const Backlog& it) {
      return static_cast<double>(it.received_bytes) - static_cast<double>(it.dropped_bytes);
    };
    const Rate received = Rate::of(kept(backlog_) - kept(mark_), span);
    const Rate gain = Rate::of(static_cast<double>(mark_.bytes) - static_cast<double>(backlog_.bytes), span);
    const double part = is_laggard_ ? 1 - backlog_.lag.part : kLiveCatchingUp / kUse;
    const Rate affordable = std::max(received * part, intake * kSupplyMin);
    supply_limit_ = gain < received * (is_laggard_ ? backlog_.lag.part / 2 : kGainMin)
                        ? affordable
                        : std::max(supply_limit_, affordable);
  }
  mark_ = backlog_;
  marked_at_ = now;
}

Rate DownlinkBudget::live_beside_backlog(Rate intake, Rate asking, const Timing& timing) const {
  // Even a small hole holds up all that follows it, so it must be filled while the room lasts. The origins
  // take a while to slow down, and use some of the room meanwhile.
  const auto missing = static_cast<double>(backlog_.bytes);
  const double room =
      std::max(static_cast<double>(backlog_.room_bytes) - intake.bytes_in(timing.slowing_margin()),
               intake.bytes_in(timing.one_way()));
  if (!behind_) {
    const Rate needed = std::max(asking, intake * (missing / (room + 1)));
    return std::min(supply_limit_, std::max(intake - needed, intake * kLiveMin));
  }
  const double part = std::clamp(fitting_part(room, backlog_.bytes), kLiveMin, 1 - kRepairsBehind);
  // Repairs take all that the live streams leave, so what is being asked for only keeps those from rising.
  const Rate beside_asking =
      std::max({intake - asking, intake * kLiveMin, std::min(decision_.live, intake * kLiveCatchingUp)});
  return std::min({supply_limit_, beside_asking, intake * part});
}

// The live rate by the time that a request is answered. A meter shows a change only a round trip after we
// have asked for it, so this goes by what we have invited. A rise counts at once, and a fall after its lag.
Rate DownlinkBudget::live_expected(const Inputs& inputs, const Timing& timing, Instant now) {
  const Rate invited = muted_ ? Rate{} : std::min(decision_.live, inputs.planned - inputs.planned_own);
  const Rate last = invitations_.empty() ? Rate{} : invitations_.back().rate;
  if (invited > last * kNoise || invited * kNoise < last) invitations_.push_back({invited, now});
  while (invitations_.size() > 1 && now - invitations_[1].at > timing.metering_delay())
    invitations_.pop_front();

  const Duration lag = timing.slowing() - inputs.answer_time;
  Rate expected, highest;
  for (const auto& [rate, at] : invitations_) {
    expected = now - at < lag ? std::max(expected, rate) : rate;
    highest = std::max(highest, rate);
  }
  live_.add_since_last(static_cast<double>(std::exchange(live_bytes_, 0)), now);
  // Whatever the origins sent beyond their invitation, they will go on sending.
  return std::max(expected, live_.rate(now) - (highest - expected));
}

// After a collapse the relays are asked to send nothing for a round trip, and the neighbours resend the
// oldest bytes first, as fast as the link allows. Meanwhile the origins slow down far enough for that to end.
const DownlinkBudget::Decision& DownlinkBudget::decide(const Inputs& inputs, const Timing& timing,
                                                       Instant now) {
  const Rate intake = std::min(inputs.link, inputs.host);
  const Duration age = now - inputs.collapsed,
                 felt_age = age - timing.one_way();  // once the others have heard
  // Nothing comes unasked to a laggard, so it has only to ask for less.
  const bool clearing = !is_laggard_ && age < timing.clearing(behind_);
  // What a laggard was asking for was mostly the live streams, which now come by themselves again.
  if (is_laggard_) lagged_at_ = now;
  const bool has_lagged = now - lagged_at_ < timing.metering_delay();
  const Rate asking = has_lagged ? std::min(inputs.asking, intake * kRepairsMin) : inputs.asking;
  // A muted node relieves its host by asking for less. If that lasts, the supply limit shows it.
  const Rate beside_backlog = muted_ ? std::min(supply_limit_, inputs.link * live_part_catching_up())
                                     : live_beside_backlog(intake, asking, timing);
  const Rate wanted = clearing ? std::min(beside_backlog, intake * kLiveMin) : beside_backlog;
  // Repairs give way before we report less than the floor.
  const Rate live = std::max(wanted, std::min({inputs.floor * kFloorMargin, intake, wanted / kLiveMin}));
  const bool is_everyday = live >= inputs.link * kEveryday && !is_laggard_;
  const IntakeLimit reason = is_everyday                            ? IntakeLimit::kLink
                             : clearing                             ? IntakeLimit::kCollapse
                             : intake - live < inputs.link - intake ? IntakeLimit::kHost
                                                                    : IntakeLimit::kBacklog;
  const Decision before = std::exchange(decision_, {.live = live,
                                                    .reason = reason,

                                                    .behind = behind_,
                                                    .muted = muted_,
                                                    .flooded = age < timing.withholding(),
                                                    .losing = felt_age < timing.clearing(false),
                                                    .left_out = now - lagged_at_ < timing.slowing()});

  // Below the floor no origin fills the link, so only more repairs can show that it has grown again.
  const bool searches =
      backlog_.below_floor && inputs.link < inputs.host && now - inputs.congested > timing.backlog_trend();
  const bool is_freed = felt_age >= 0s && (clearing || decision_.losing);
  const double freed = !is_freed ? 0 : felt_age < timing.withholding() ? kUse : kUse - kLiveMin;
  // Nothing comes unasked to a muted node, so it needs no room for bursts.
  const double use = searches ? kUseSearching : muted_ && !backlog_.below_floor ? 1 : kUse;
  const Rate usable = is_laggard_ ? std::min(intake * use, backlog_.lag.supply) : intake * use;
  decision_.repairs = std::max(usable - live_expected(inputs, timing, now),
                               (is_laggard_ ? usable : intake) * std::max(freed, kRepairsMin));

  // When the live rate falls below the plan, the link's buffer cannot wait for the next heartbeats.
  const bool falls = live * kNoise < live_told_ && live < inputs.planned;
  const bool alarms =
      decision_.flooded != before.flooded || (falls && now - urgent_at_ > timing.alarm_spacing());
  if (alarms) urgent_at_ = now;
  decision_.urgent = alarms || muted_ != before.muted;
  live_told_ = decision_.urgent ? live : std::max(live_told_, live);
  return decision_;
}

}  // namespace tallyrun::multicast
