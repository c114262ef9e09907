#include "measure/lateness.h"

#include <algorithm>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Duration kSpan = 100ms;
constexpr int kSpansToFollow = 2, kSpansInMean = 8, kSpansToFade = 64;
// A wait beyond this is a shortage and no habit of the scheduler, so it is soon forgotten once it is over.
constexpr Duration kLong = 50ms;
constexpr int kSpansToFadeIfLong = 8;
// A lone long wait raises the worst by half and this much, so that the next stall is found as soon as ever.
constexpr Duration kFirstStep = 2ms;
constexpr Duration kStoringMemory = 2s;  // a slow disk stores nothing in most spans

}  // namespace

void Lateness::on_read(Duration waited) {
  span_.longest = std::max(span_.longest, waited);
  span_.total += std::clamp<Duration>(waited, 0s, worst_);
  ++span_.reads;
  turn_ = std::max(turn_.value_or(0s), waited);
  reading_least_ = std::clamp<Duration>(waited, 0s, reading_least_.value_or(Duration::max()));
}

void Lateness::on_stored(Duration waited, Instant now) {
  span_.storing = std::clamp<Duration>(waited, 0s, span_.storing.value_or(Duration::max()));
  stored_at_ = now;
}

bool Lateness::poll(Instant now) {
  if (turn_) turns_.push_back(*std::exchange(turn_, std::nullopt));
  if (now < span_ends_) return false;
  // What piled up during a pause is read in several turns, and all of that belongs to one span.
  const bool was_paused = now - std::exchange(span_ends_, now + kSpan) > kSpan;
  if (was_paused && !std::exchange(span_.is_prolonged, true)) return false;
  Span span = std::exchange(span_, {});

  if (span.storing) storing_ = std::min(*span.storing, before_.storing.value_or(0s));
  if (!span.storing && now - stored_at_ < kStoringMemory) span.storing = before_.storing;
  if (!span.storing) storing_ = 0s;
  usual_ += (std::min(span.longest, before_.longest) + storing_ - usual_) / kSpansToFollow;
  standing_ = std::min(standing_.value_or(usual_), usual_);
  storing_least_ = std::min(storing_least_.value_or(storing_), storing_);

  const Duration credible = std::max(before_.longest, worst_ + worst_ / 2 + kFirstStep);
  const Duration faded = worst_ - std::max(worst_ / kSpansToFade, (worst_ - kLong) / kSpansToFadeIfLong);
  worst_ = std::max(faded, std::min(span.longest, credible));
  if (span.reads > 0) mean_ += (span.total / span.reads - mean_) / kSpansInMean;
  follow_turns();
  before_ = span;
  return true;
}

void Lateness::follow_turns() {
  if (turns_.empty()) return;
  const auto median = turns_.begin() + (std::ssize(turns_) - 1) / 2;
  std::ranges::nth_element(turns_, median);
  median_turn_ += (std::min(*median, worst_) - median_turn_) / kSpansInMean;
  turns_.clear();
}

// On a full machine the recurring wait is 3 to 6 times the median turn's, and with stalls mostly over 10
// times.
Duration Lateness::shortage_max() const {
  constexpr int kRecurringPerMedian = 5;
  return kRecurringPerMedian * median_turn_;
}

Lateness::Standing Lateness::take_standing() {
  const Duration wait = std::exchange(standing_, std::nullopt).value_or(usual_);
  const Duration reading = std::exchange(reading_least_, std::nullopt).value_or(0s);
  // A block waits for a core too.
  const Duration storing = std::exchange(storing_least_, std::nullopt).value_or(storing_) - worst_;
  return {.wait = wait, .backlog = std::min(wait, reading + std::max<Duration>(storing, 0s))};
}

}  // namespace tallyrun::measure
