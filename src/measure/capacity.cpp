#include "measure/capacity.h"

#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Rate kFirstGuess = Rate::megabits(10);
constexpr Rate kRateMin = Rate::megabits(0.2);
constexpr std::size_t kSamplesKept = 8;
// After a queue has drained we restart this close to the capacity.
constexpr double kRestart = 0.99;
constexpr double kAimMin = 0.85;
constexpr Duration kOverflowMemory = 5s;
// Growth per second right after a queue. It rises e-fold with each unit of `climbed_`.
constexpr double kCreep = 0.004;
constexpr double kClimbedMax = 6;
// Loss beyond the ambient: beside a queue it shows a shallow buffer, and without one, a policer.
constexpr double kLossWithQueue = 0.02;
constexpr double kLossAlone = 0.15;
// Fewer lost datagrams than these are chance. A handful taken for a policer would pin the estimate to the
// heartbeats' rate.
constexpr double kDatagramsLostMin = 5;
constexpr double kDatagramsPolicedMin = 25;
// The first busy sample began before the queue did, and a single one more may be a hiccup.
constexpr std::size_t kSamplesToConvince = 3;
constexpr std::size_t kSamplesForLoss = 4;
// Up to this far above the last measurement, a rate is only a probe.
constexpr double kRipple = 1.08;
// The most that we yield to drain a queue.
constexpr double kDrainMax = 0.15;

double loss_of(const LinkSample& sample) {
  return sample.datagrams_lost / std::max(1.0, sample.datagrams_received + sample.datagrams_lost);
}

LinkSample sum(const std::deque<LinkSample>& samples, std::size_t count) {
  LinkSample total{0s, samples.back().queue};
  for (auto sample = samples.end() - static_cast<std::ptrdiff_t>(count); sample != samples.end(); ++sample) {
    total.span += sample->span;
    total.bytes += sample->bytes;
    total.datagrams_received += sample->datagrams_received;
    total.datagrams_lost += sample->datagrams_lost;
  }
  return total;
}

}  // namespace

Capacity::Capacity(Rate hint)
    : rate_{hint > Rate{} ? std::max(hint * kRestart, kRateMin) : kFirstGuess},
      measured_{hint > Rate{} ? hint : kFirstGuess},
      climbed_{hint > Rate{} ? 0 : kClimbedMax} {}

Rate Capacity::steady() const { return rate_ > measured_ * kRipple ? rate_ : measured_; }

void Capacity::on_sample(const LinkSample& sample, const Tuning& tuning, Instant now) {
  watch_for_stall(sample.queue, tuning, now);
  if (sample.span <= 0s) return;
  samples_.push_back(sample);
  if (samples_.size() > kSamplesKept) samples_.pop_front();
  const bool busy = sample.queue > tuning.queue_tolerated / 3;
  busy_samples_ = busy ? std::min(busy_samples_ + 1, samples_.size()) : 0;

  const LinkSample lately = sum(samples_, std::min<std::size_t>(samples_.size(), kSamplesForLoss));
  const double loss = lately.datagrams_lost < kDatagramsLostMin ? 0 : loss_of(lately) - loss_ambient_;
  const bool standing = busy_samples_ >= kSamplesToConvince;
  if (standing && (draining_ || sample.queue > tuning.queue_tolerated || loss > kLossWithQueue))
    return on_standing_queue(loss > kLossWithQueue, tuning, now);

  lossy_samples_ = loss_of(sample) > kLossAlone && !sample.lost_on_one_path ? lossy_samples_ + 1 : 0;
  const bool policed = loss > kLossAlone && lossy_samples_ >= kSamplesToConvince &&
                       lately.datagrams_lost >= kDatagramsPolicedMin;
  if (policed) return back_off(lately, loss, tuning, now);
  if (busy && draining_) return;

  if (draining_) end_draining();
  if (!busy) loss_ambient_ += 0.02 * (std::min(loss_of(sample), kLossAlone) - loss_ambient_);
  climb(sample, tuning);
}

void Capacity::on_standing_queue(bool overflowing, const Tuning& tuning, Instant now) {
  const LinkSample stretch = sum(samples_, busy_samples_ - 1);
  // On a nearly idle link a short delay is somebody's hiccup. Had the link shrunk that far, it would grow.
  const bool idle = Rate::of(stretch.bytes, stretch.span) < rate_ * 0.25;
  if (idle && !overflowing && stretch.queue < 15 * tuning.queue_tolerated) return;
  back_off(stretch, overflowing ? loss_of(stretch) - loss_ambient_ : 0, tuning, now);
}

// A link drains its queue only as fast as we yield. A queue that vanishes at once was a stall, of this
// machine or on the way, and said nothing about the link.
void Capacity::watch_for_stall(Duration queue, const Tuning& tuning, Instant now) {
  const Duration fall = std::exchange(queue_last_, queue) - queue;
  const Duration elapsed = now - std::exchange(sampled_at_, now);
  was_stall_ |= draining_ && fall > elapsed * 2 / 5 + tuning.queue_tolerated;
}

void Capacity::end_draining() {
  if (was_stall_ && overflowed_at_ < draining_since_ && !queue_is_foreign())
    measured_ = std::max(measured_, measured_before_);
  rate_ = measured_ * aim_;
  draining_ = was_stall_ = false;
}

void Capacity::climb(const LinkSample& sample, const Tuning& tuning) {
  // What random loss took was asked of the link too, or a lossy one would never seem used enough to climb.
  const Rate used = Rate::of(sample.bytes, sample.span) / (tuning.bytes_include_lost ? 1 : 1 - loss_ambient_);
  alone_ = std::max(steady(), alone_ * (1 - std::min(ratio(sample.span, 60s), 0.01)));
  if (used < rate_ * tuning.use_to_climb) return;

  const double seconds = std::min(to_seconds(sample.span), 0.5);
  const double reaction = to_seconds(tuning.reaction);
  climbed_ = std::min(kClimbedMax, climbed_ + seconds / (0.45 + reaction));
  // What we overshoot by is the growth during one reaction.
  const double growth = std::min(kCreep * std::exp(climbed_), 0.2 / (reaction + 0.1));
  rate_ = std::min(rate_ * (1 + growth * seconds), kUnlimited);
}

// Bursts overflow a shallow buffer well below the capacity. If the rate that we asked for was too much
// although the link carries more, then we aim that much lower, and lower still while it does not help.
void Capacity::take_aim(Duration queue, double loss, const Tuning& tuning, Instant now) {
  if (loss > 0) overflowed_at_ = now;
  if (!draining_) {
    const bool shallow = now - overflowed_at_ < kOverflowMemory;
    aim_ = std::min(kRestart, shallow ? rate_ / measured_ - tuning.overshoot : aim_ + 0.02);
  } else if (now - aimed_at_ < 2 * tuning.reaction) {
    return;
  } else if (loss > 0 || queue >= std::max(queue_at_aim_, 3 * tuning.queue_tolerated)) {
    aim_ -= std::clamp(loss / 2, 0.01, 0.05);
  }
  aim_ = std::max(aim_, kAimMin);
  aimed_at_ = now;
  queue_at_aim_ = queue;
}

// TCP keeps a queue full however far we yield. Once we have yielded enough to drain it twice over, it
// is not ours, and we hold on to half of the link.
bool Capacity::queue_is_foreign() const { return yielded_ > 2 * queue_peak_ + 20ms; }

void Capacity::read_off(const LinkSample& busy, double loss, const Tuning& tuning, Instant now) {
  Rate carried = Rate::of(busy.bytes, busy.span);
  if (tuning.bytes_include_lost) carried = carried * (1 - std::clamp(loss, 0.0, 0.95));

  // Between samples with a short queue the link may have been idle, so they show only a lower bound.
  if (loss == 0 && busy.queue < 2 * tuning.queue_tolerated)
    carried = std::max(carried, std::min(measured_, rate_ / aim_) * 0.998);

  // A stall looks like a link of no capacity, so without heavy loss the estimate at most halves in
  // each reaction.
  if (now - halved_at_ > tuning.reaction) {
    halved_at_ = now;
    halved_from_ = rate_;
  }
  measured_ = std::max({carried, halved_from_ / (loss > kLossAlone ? 8 : 2), kRateMin});
}

void Capacity::back_off(const LinkSample& busy, double loss, const Tuning& tuning, Instant now) {
  if (!draining_) {
    draining_since_ = now;
    measured_before_ = steady() * 0.97;
  }
  read_off(busy, loss, tuning, now);

  // Loss on this scale is our own doing: the link is smaller than we remember.
  if (loss > 0 && queue_is_foreign()) alone_ = alone_ * 0.7;
  if (!draining_ || loss > 0) yielded_ = queue_peak_ = {};
  queue_peak_ = std::max(queue_peak_, busy.queue);
  take_aim(busy.queue, loss, tuning, now);
  if (queue_is_foreign()) {
    rate_ = std::max(measured_ * kRestart, std::min(rate_ * 1.01, alone_ / 2));
  } else {
    const double drain = ratio(busy.queue, std::max<Duration>(3 * tuning.reaction, 300ms));
    rate_ = measured_ * (aim_ - std::min(drain, kDrainMax));
    if (draining_ && loss == 0) yielded_ += scaled(now - congested_at_, 1 - rate_ / measured_);
  }
  climbed_ = 0;
  draining_ = true;
  congested_at_ = now;
}

}  // namespace tallyrun::measure
