#include "measure/overload_detector.h"

#include <algorithm>
#include <cmath>

namespace tallyrun::measure {
namespace {

constexpr std::size_t kSamplesKept = 8;
// The first busy sample began before the queue did, and a single one more may be a hiccup.
constexpr std::size_t kSamplesToConvince = 3;
constexpr std::size_t kSamplesForLoss = 4;
// Beside a queue, this much loss beyond the ambient shows a shallow buffer.
constexpr double kLossWithQueue = 0.02;
// Fewer lost datagrams than these are chance. A handful taken for a policer would pin the estimate to the
// heartbeats' rate.
constexpr double kDatagramsLostMin = 5;
constexpr double kDeviationsOfChance = 4;  // of the ambient loss, on top
constexpr Duration kUseMemory = 300ms;
constexpr double kAmbientStep = 0.02;  // so that the ambient loss is a mean of about fifty samples
constexpr int kBusyDivisor = 3;        // a link is busy from this part of the tolerated queue on
// A link is choked if it carries under this part of its former use, behind a queue that is longer than a time
// slice, or than our own climbing makes it.
constexpr double kUseOfChoking = 0.8;
constexpr Duration kQueueOfChoking = 16ms;

}  // namespace

void OverloadDetector::add(const LinkSample& sample, const LinkTuning& tuning) {
  samples_.push_back(sample);
  queue_of_choking_ = std::max(kQueueOfChoking, tuning.queue_tolerated);
  if (samples_.size() > kSamplesKept) samples_.pop_front();
  const bool busy = sample.queue > tuning.queue_tolerated / kBusyDivisor;
  if (!busy) use_ += (sample.rate() - use_) * std::min(1.0, ratio(sample.span, kUseMemory));
  busy_samples_ = busy ? std::min(busy_samples_ + 1, samples_.size()) : 0;
}

std::optional<Overload> OverloadDetector::standing_queue(Duration queue_least) const {
  const LinkSample& last = samples_.back();
  const bool is_plain =
      is_choked(last) || (last.loss() > 2 * kLossHeavy && last.datagrams_lost >= kDatagramsLostMin);
  if (busy_samples_ < (is_plain ? kSamplesToConvince - 1 : kSamplesToConvince)) return std::nullopt;
  // If the link chokes while our own probing has a queue on it, what it carried before is no longer true.
  const auto first_busy = samples_.rbegin() + static_cast<std::ptrdiff_t>(busy_samples_ - 1);
  const auto unchoked =
      std::find_if_not(samples_.rbegin(), first_busy, [&](const auto& it) { return is_choked(it); });
  const LinkSample stretch = newest(is_choked(last) ? unchoked - samples_.rbegin() : busy_samples_ - 1);
  const bool overflows = lately().loss > kLossWithQueue;
  if (!overflows && stretch.queue <= queue_least) return std::nullopt;
  return Overload{stretch, overflows ? stretch.loss() - loss_ambient_ : 0, is_choked(stretch)};
}

bool OverloadDetector::is_choked(const LinkSample& sample) const {
  return sample.queue > queue_of_choking_ && sample.rate() < use_ * kUseOfChoking;
}

void OverloadDetector::learn_ambient_loss(double most) {
  if (is_busy()) return;
  const LinkSample& last = samples_.back();
  const double before = loss_ambient_;
  const double datagrams = last.datagrams_received + last.datagrams_lost;
  ambient_datagrams_ = ambient_datagrams_ * (1 - kAmbientStep) + datagrams;
  loss_ambient_ +=
      datagrams / std::max(1.0, ambient_datagrams_) * (std::min(last.loss(), kLossHeavy) - loss_ambient_);
  loss_ambient_ = std::min(loss_ambient_, std::max(before, most));
}

void OverloadDetector::take_loss_for_ambient() {
  loss_ambient_ = std::clamp(newest(samples_.size()).loss(), loss_ambient_, kLossHeavy);
  busy_samples_ = 0;
}

LinkSample OverloadDetector::newest(std::size_t count) const {
  LinkSample total{};
  for (auto sample = samples_.end() - static_cast<std::ptrdiff_t>(count); sample != samples_.end(); ++sample)
    total.append(*sample);
  return total;
}

Overload OverloadDetector::lately() const {
  const LinkSample total = newest(std::min(samples_.size(), kSamplesForLoss));
  const double expected = (total.datagrams_received + total.datagrams_lost) * loss_ambient_;
  const double by_chance = expected + kDeviationsOfChance * std::sqrt(expected) + kDatagramsLostMin;
  return {total, total.datagrams_lost < by_chance ? 0 : total.loss() - loss_ambient_};
}

}  // namespace tallyrun::measure
