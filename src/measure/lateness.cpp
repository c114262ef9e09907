#include "measure/lateness.h"

#include <algorithm>
#include <utility>
#include "base/trial.h"

namespace tallyrun::measure {
namespace {

constexpr Duration kSpan = 100ms;
constexpr int kSpansToFollow = 2, kSpansToFade = 64;
// A wait beyond this is a shortage and no habit of the scheduler, so it is soon forgotten once it is over.
constexpr Duration kLong = 50ms;
constexpr int kSpansToFadeIfLong = 8;
// A lone long wait raises the worst by half and this much, so that the next stall is found as soon as ever.
constexpr Duration kFirstStep = 2ms;
constexpr Duration kStoringMemory = 2s;  // a slow disk stores nothing in most spans

}  // namespace

Duration Lateness::Span::recurring() const {
  if (TRIAL("T_SECOND", 0) > 0) return std::max(longest - 30ms, std::min(longest, scaled(second, TRIAL("T_SECOND", 0))));
  if (TRIAL("T_MEAN", 0) == 0) return longest;
  return std::min(longest, scaled(sum / std::max(count, 1), TRIAL("T_MEAN", 0)));
}

void Lateness::on_read(Duration waited, Instant now) {
  if (now - waited >= longest_ended_) span_.second = std::max(span_.second, std::min(span_.longest, waited));
  if (waited > span_.longest) span_.longest = waited, longest_ended_ = now;
  span_.sum += std::max<Duration>(waited, 0s), ++span_.count;
  reading_least_ = std::clamp<Duration>(waited, 0s, reading_least_.value_or(Duration::max()));
}

void Lateness::on_stored(Duration waited, Instant now) {
  span_.storing = std::clamp<Duration>(waited, 0s, span_.storing.value_or(Duration::max()));
  stored_at_ = now;
}

bool Lateness::poll(Instant now) {
  if (now < span_ends_) return false;
  // What piled up during a pause is read in several turns, and all of that belongs to one span.
  const bool was_paused = now - std::exchange(span_ends_, now + kSpan) > kSpan;
  if (was_paused && !std::exchange(span_.is_prolonged, true)) return false;
  Span span = std::exchange(span_, {});
  if (TRIAL("T_TRACE", 0)) fprintf(stderr, "L %.2f longest %.1f second %.1f mean %.2f storing %.0f\n", to_seconds(now.time_since_epoch()), to_seconds(span.longest) * 1e3, to_seconds(span.second) * 1e3, to_seconds(span.sum / std::max(span.count, 1)) * 1e3, to_seconds(span.storing.value_or(0s)) * 1e3);

  if (span.storing) storing_ = std::min(*span.storing, before_.storing.value_or(0s));
  if (!span.storing && now - stored_at_ < kStoringMemory) span.storing = before_.storing;
  if (!span.storing) storing_ = 0s;
  usual_ += (std::min(span.recurring(), before_.recurring()) + storing_ - usual_) / kSpansToFollow;
  standing_ = std::min(standing_.value_or(usual_), usual_);
  storing_least_ = std::min(storing_least_.value_or(storing_), storing_);

  const Duration credible = std::max(before_.longest, worst_ + worst_ / 2 + kFirstStep);
  const Duration faded = worst_ - std::max(worst_ / kSpansToFade, (worst_ - kLong) / kSpansToFadeIfLong);
  worst_ = std::max(faded, std::min(span.longest, credible));
  before_ = span;
  return true;
}

Lateness::Standing Lateness::take_standing() {
  const Duration wait = std::exchange(standing_, std::nullopt).value_or(usual_);
  const Duration reading = std::exchange(reading_least_, std::nullopt).value_or(0s);
  // A block waits for a core too.
  const Duration storing = std::exchange(storing_least_, std::nullopt).value_or(storing_) - worst_;
  return {.wait = wait, .backlog = std::min(wait, reading + std::max<Duration>(storing, 0s))};
}

}  // namespace tallyrun::measure
