#include "multicast/planning/host_limit.h"

#include <cmath>

namespace tallyrun::multicast {

void HostLimit::follow(const Reading& reading, const Tuning& tuning) {
  // The lateness, as a multiple of what is tolerated. The ambient one varies by about as much as it is.
  const double load = ratio(reading.standing - ambient_, tuning.tolerated + ambient_);
  late_for_ = load > 1 ? late_for_ + reading.span : 0s;
  load > 1 ? fall(reading, tuning, load) : climb(reading.span, load, tuning);
  punctual_for_ = load > 1 ? 0s : punctual_for_ + reading.span;
  check_guess(reading, tuning, load);
  standing_ = reading.standing;

  constexpr Duration kAmbientMemory = 30s;  // the other program may have ended
  if (reading.standing < ambient_)
    ambient_ -= scaled(ambient_ - reading.standing, std::min(1.0, ratio(reading.span, kAmbientMemory)));
}

// To a little under what has just passed, so that the queue drains however wide the link is.
void HostLimit::fall(const Reading& reading, const Tuning& tuning, double load) {
  constexpr double kFallPerLoad = 0.03, kFallMax = 0.21;
  constexpr double kOfOffered = 0.5;  // at least, since a disk that has stalled has passed nothing
  // Small steps that have changed nothing grow, so that a limit which does not help is soon found out.
  constexpr double kFallInVain = 0.05, kUnchanged = 0.95;
  const bool in_vain = late_for_ > 2 * tuning.reaction && reading.standing > scaled(standing_, kUnchanged);
  const double least = in_vain ? kFallInVain : 0;
  const Rate from = std::max(reading.passed, std::min(rate_, reading.offered) * kOfOffered);
  rate_ = std::max(from * (1 - std::clamp(kFallPerLoad * (load - 1), least, kFallMax)), tuning.least);
  passed_most_ = std::max(passed_most_, std::min(reading.passed, reading.offered));
  standing_most_ = std::max(standing_most_, reading.standing);
}

// The faster, the less is left of the queue. But other programs may keep the lateness just short of what is
// tolerated, so a bold limit also gains speed for as long as it is not late.
void HostLimit::climb(Duration span, double load, const Tuning& tuning) {
  constexpr double kClimbPerSecond = 0.12, kLoadMin = 0.05, kRoomMax = 4;
  constexpr Duration kPatience = 1500ms;
  double room = 1 / std::max(load, kLoadMin) - 1;
  if (tuning.is_bold) room = std::max(room, std::min(to_seconds(punctual_for_ - kPatience), kRoomMax));
  rate_ = rate_ * std::exp(kClimbPerSecond * room * to_seconds(span));
  if (rate_ >= tuning.link) lift();
}

// A queue that this traffic had made would be gone soon after the limit was deep. A slow disk or a short CPU
// never gets it so deep, since it goes on passing what it did.
void HostLimit::check_guess(const Reading& reading, const Tuning& tuning, double load) {
  constexpr double kDeep = 0.25, kDeepIfMild = 0.65, kStillDeep = 2;
  constexpr Duration kMild = 20ms;
  // A shortage of our own making shows in a lateness that is long, or has been much longer. A mild one that
  // stays as it was is not worth so deep a trial.
  const double part = 2 * reading.standing < standing_most_
                          ? kDeep
                          : std::clamp(ratio(kMild, std::max(standing_most_, kMild)), kDeep, kDeepIfMild);
  const Rate deep = std::max(passed_most_ * part, tuning.least) * (deep_for_ > 0s ? kStillDeep : 1);
  deep_for_ = rate_ <= deep ? deep_for_ + reading.span : 0s;
  // The first span was before the limit.
  if (load <= 1 || deep_for_ - reading.span < 2 * (reading.standing + tuning.reaction)) return;
  ambient_ = reading.standing;
  lift();
}

void HostLimit::lift() {
  rate_ = kUnlimited;
  passed_most_ = {};
  standing_most_ = deep_for_ = {};
}

}  // namespace tallyrun::multicast
