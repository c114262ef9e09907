#include "multicast/repair/catch_up.h"

#include <utility>

namespace tallyrun::multicast {
namespace {

// The least part of its intake that a member keeps for catching up.
constexpr double kCatchUpShare = 0.3;
// While it keeps none of the live streams, they cost it no memory.
constexpr double kLiveShareMuted = 0.5;
// Long enough for slower origins to show in the backlog.
constexpr int kRoundTripsPerVerdict = 10;
// Of the limit, in each second that the member is not behind.
constexpr double kLimitGrowth = 0.2;

}  // namespace

void CatchUp::update(const Standing& standing, Rate intake, Duration round_trip_max, Instant now) {
  const auto [backlog_bytes, received_bytes, room_bytes, muted, reaches_few] = standing;
  if (!reaches_few) limit_ = kUnlimited;
  const Mark present{now, backlog_bytes, received_bytes};
  const double tolerated = std::min(intake, limit_).bytes_in(round_trip_max / (behind_ ? 8 : 2));
  const bool was_behind = std::exchange(behind_, static_cast<double>(backlog_bytes) > tolerated);
  // At this share the live chunks just fit the room. Slowing them costs no goodput, since nothing counts
  // as delivered before we have it; dropping them would waste the downlink.
  const auto room = static_cast<double>(room_bytes);
  const double fitting = room / (room + static_cast<double>(backlog_bytes) + 1);
  live_share_ = muted ? kLiveShareMuted : std::clamp(fitting, kLiveShareMin, 1 - kCatchUpShare);
  // Even a small hole holds up all that follows it, and a fast link fills the room within a few round trips.
  const Duration room_lasts = intake.time_for(room) - round_trip_max * 3 / 2;
  urgency_ =
      muted ? Rate{} : Rate::of(static_cast<double>(backlog_bytes), std::max(room_lasts, round_trip_max / 2));
  const double seconds = to_seconds(std::min<Duration>(now - std::exchange(updated_, now), 1s));
  if (!behind_) limit_ = limit_ < intake ? limit_ * (1 + kLimitGrowth * seconds) : kUnlimited;
  // The backlog shows in full only once every origin has been heard, so the first moments do not count.
  if (!was_behind || !reaches_few) mark_ = {now + 4 * round_trip_max};
  if (!behind_ || now < mark_.at) return;
  if (mark_.backlog_bytes == 0) mark_ = present;
  if (now - mark_.at < kRoundTripsPerVerdict * round_trip_max) return;

  const Rate received = Rate::of(static_cast<double>(received_bytes - mark_.received_bytes), now - mark_.at);
  const Rate affordable = std::max(received * (1 - kCatchUpShare), intake / 100);
  const Rate gain =
      Rate::of(static_cast<double>(mark_.backlog_bytes) - static_cast<double>(backlog_bytes), now - mark_.at);
  limit_ = gain < received / 10 ? affordable : std::max(limit_, affordable);
  mark_ = present;
}

Rate CatchUp::for_live(Rate intake, Rate asking) const {
  const Rate left = std::max(intake - std::max(asking, urgency_), intake * kLiveShareMin);
  return std::min({limit_, left, behind_ ? intake * live_share_ : intake});
}

}  // namespace tallyrun::multicast
