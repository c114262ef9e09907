#include "measure/capacity.h"

#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Rate kFirstGuess = Rate::megabits(10);
constexpr Rate kRateMin = Rate::megabits(0.2);
// After a queue has drained, we send at this part of the capacity.
constexpr double kRestart = 0.99;
// Growth per second right after a queue. It rises e-fold with each unit of `climbed_`.
constexpr double kCreep = 0.004;
constexpr double kClimbedMax = 6;
constexpr double kClimbedAfterFlood = 3.5;
// Up to this far above the last measurement, a rate is only a probe.
constexpr double kRipple = 1.08;
// The most that we yield to drain a queue.
constexpr double kDrainMax = 0.15;
// A link that is used less than this is nearly idle.
constexpr double kUseOfIdle = 0.25;
// What passed for a stall may have hidden a real queue.
constexpr double kAfterStall = 0.97;
constexpr Duration kLimitMemory = 20s;

// Loss is counted in datagrams, and in a flood the small ones, which go first, fare better than the bytes.
double part_arrived(double loss) {
  return std::pow(1 - std::clamp(loss, 0.0, 0.95), loss > OverloadDetector::kLossHeavy ? 1.5 : 1);
}

}  // namespace

Capacity::Capacity(Rate hint)
    : rate_{hint > Rate{} ? std::max(hint * kRestart, kRateMin) : kFirstGuess},
      measured_{hint > Rate{} ? hint : kFirstGuess},
      climbed_{hint > Rate{} ? 0 : kClimbedMax} {}

Rate Capacity::steady() const { return rate_ > measured_ * kRipple ? rate_ : measured_; }

void Capacity::on_sample(const LinkSample& sample, const Tuning& tuning, Instant now) {
  if (stall_watch_.has_vanished(sample.queue, tuning, now) && drain_) drain_->was_stall = true;
  if (drain_) drain_->follow(sample);
  if (sample.span <= 0s) return;
  detector_.add(sample, tuning);
  if (const auto overload = detector_.standing_queue(drain_ ? 0s : tuning.queue_tolerated)) {
    if (!is_hiccup(*overload, tuning)) back_off(*overload, tuning, now);
    return;
  }
  if (const auto overload = detector_.judge_policer()) return back_off(*overload, tuning, now);
  if (drain_ && detector_.is_busy()) return;

  if (drain_) end_drain(tuning);
  detector_.learn_ambient_loss();
  cross_traffic_.on_clear(steady(), sample.span);
  climb(sample, tuning, now);
}

bool Capacity::was_well_used() const { return detector_.use() > drain_->capacity_before * kUseOfIdle; }

// On a nearly idle link a short delay is somebody's hiccup. Had the link shrunk that far, it would grow.
bool Capacity::is_hiccup(const Overload& overload, const Tuning& tuning) const {
  return overload.stretch.rate() < rate_ * kUseOfIdle && overload.loss == 0 &&
         overload.stretch.queue < 15 * tuning.queue_tolerated;
}

void Capacity::back_off(const Overload& overload, const Tuning& tuning, Instant now) {
  const bool is_first = !drain_;
  if (is_first)
    drain_ = Drain{.since = now, .capacity_before = steady(), .since_peak = {0s, overload.stretch.queue}};
  measured_ = read_off(overload, tuning, now);
  if (measured_ < drain_->capacity_before * 0.7) fell_at_ = now;
  watch_for_collapse(overload, now);
  cross_traffic_.on_overload(overload, is_first);
  // A collapse overflows any buffer, so its loss says nothing of the buffer's depth.
  if (overload.loss > 0 && !drain_->is_collapse) overflowed_at_ = now;

  if (cross_traffic_.holds_queue()) {
    rate_ = std::max(measured_ * kRestart, std::min(rate_ * 1.01, cross_traffic_.our_part()));
  } else {
    const double drain = ratio(overload.stretch.queue, std::max<Duration>(3 * tuning.reaction, 300ms));
    rate_ = measured_ * (kRestart - std::min(drain, kDrainMax));
    if (!is_first && overload.loss == 0)
      cross_traffic_.on_yielded(scaled(now - congested_at_, 1 - rate_ / measured_));
  }
  climbed_ = 0;
  congested_at_ = now;
}

void Capacity::watch_for_collapse(const Overload& overload, Instant now) {
  const bool overflows = overload.loss > OverloadDetector::kLossHeavy;
  const bool has_shrunk = measured_ <= drain_->capacity_before * 0.78;
  const bool is_abrupt = has_shrunk ? was_well_used() && (overload.choked || overflows)
                                    : overflows && detector_.use() < measured_ * 0.6;
  if (!is_abrupt) return;
  if (!std::exchange(drain_->is_collapse, true)) collapse_.noticed = now;
  if (overflows && collapse_.overflowed < collapse_.noticed) collapse_.overflowed = now;
}

Rate Capacity::read_off(const Overload& overload, const Tuning& tuning, Instant now) {
  const auto& [stretch, loss, choked] = overload;
  Rate carried = stretch.rate();
  if (tuning.bytes_include_lost) carried = carried * part_arrived(loss);

  // Between samples with a short queue the link may have been idle, so they show only a lower bound.
  if (!choked && loss == 0 && stretch.queue < 2 * tuning.queue_tolerated)
    carried = std::max(carried, std::min(measured_, rate_ / kRestart) * 0.998);

  // Loss is counted on few paths, and a sample that happens to show none would undo the news of a collapse.
  if (now - collapse_.overflowed < 4 * tuning.reaction) carried = std::min(carried, measured_ * 1.03);

  // Without heavy loss it may be a stall, and the estimate at most halves.
  const Rate from = choked && was_well_used() ? std::min(rate_, detector_.use()) : rate_;
  const Rate before = stall_watch_.rate_a_reaction_ago(from, tuning, now);
  return std::max({carried, before / (loss > OverloadDetector::kLossHeavy ? 8 : 2), kRateMin});
}

void Capacity::Drain::follow(const LinkSample& sample) {
  if (sample.queue >= since_peak.queue) {
    since_peak = {0s, sample.queue};
  } else {
    since_peak.span += sample.span;
    since_peak.bytes += sample.bytes;
  }
}

void Capacity::end_drain(const Tuning& tuning) {
  const bool was_real =
      drain_->is_collapse || overflowed_at_ >= drain_->since || cross_traffic_.holds_queue();
  if (drain_->was_stall && !was_real) measured_ = std::max(measured_, drain_->capacity_before * kAfterStall);
  // A short stall makes the queue's rise look like a slower link. What came out while it fell did pass the
  // link.
  if (!was_real && drain_->since_peak.span > 0s)
    measured_ = std::max(measured_, std::min(drain_->since_peak.rate(), drain_->capacity_before));
  // What was inferred from loss errs on the low side.
  if (tuning.bytes_include_lost && collapse_.overflowed >= drain_->since) climbed_ = kClimbedAfterFlood;
  rate_ = measured_ * kRestart;
  drain_.reset();
}

void Capacity::climb(const LinkSample& sample, const Tuning& tuning, Instant now) {
  // What random loss took was asked of the link too, or a lossy one would never seem used enough to climb.
  const Rate used = sample.rate() / (tuning.bytes_include_lost ? 1 : 1 - detector_.loss_ambient());
  // Past a limit that was found only lately, the use must keep up closely. Or, while another link binds, the
  // rate would climb unchecked, and later be taken up at one stroke. A steep fall may have been a mistake.
  const bool is_past_limit =
      rate_ > measured_ && now - congested_at_ < kLimitMemory && now - fell_at_ > kLimitMemory;
  const double unused_max = (1 - tuning.use_to_climb) / (is_past_limit ? 4 : 1);
  if (used < rate_ * (1 - unused_max)) return;

  const double seconds = std::min(to_seconds(sample.span), 0.5);
  const double reaction = to_seconds(tuning.reaction);
  climbed_ = std::min(kClimbedMax, climbed_ + seconds / (0.45 + reaction));
  // What we overshoot by is the growth during one reaction.
  const double growth = std::min(kCreep * std::exp(climbed_), 0.2 / (reaction + 0.1));
  rate_ = std::min(rate_ * (1 + growth * seconds), kUnlimited);
}

}  // namespace tallyrun::measure
