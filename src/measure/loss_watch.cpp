#include "measure/loss_watch.h"

#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Duration kMemory = 6s;
// Near its limit, a link may lose this part beyond the paths' own loss and a step of it.
constexpr double kLossLight = 0.003;
// In datagrams. A handful taken for a policer would pin an idle link's estimate to the heartbeats' rate.
constexpr double kExcessNearLimit = 5, kExcessElsewhere = 15;
// On top, for paths that lose datagrams in runs: so many times the losses' variance over their mean.
constexpr double kDispersions = 4, kDispersionMax = 16;
// The paths' loss may double, but by no more than this, since a link that was overrun at its start takes its
// own for theirs. So much more loss below the limit is taken for the paths' at once, or each verdict would
// lower the estimate.
constexpr double kAmbientStepMax = 0.03;
constexpr int kSamplesToConvince = 3;

}  // namespace

std::optional<Overload> LossWatch::on_sample(const LinkSample& sample, Use use,
                                             std::size_t paths_to_convince) {
  const Losses& losses = sample.all_paths;
  const double ambient = ambient_.loss();
  const bool is_near = use != Use::kUnknownOrLow;
  const double tolerated = ambient + (is_near ? std::min(ambient, kAmbientStepMax) + kLossLight : kLossHeavy);
  const double by_chance = is_near
                               ? kExcessNearLimit + kDispersions * ambient_.squares /
                                                        (ambient_.lost + ambient_.datagrams * kLossLight + 1)
                               : kExcessElsewhere;
  if (use != Use::kAtLimit) loss_off_limit_ = ambient;
  ambient_.add(losses, sample.span, use == Use::kAtLimit ? loss_off_limit_ : kLossHeavy);

  const double excess = losses.lost - (losses.received + losses.lost) * tolerated;
  suspicion_.excess += excess;
  if (suspicion_.excess <= 0) {
    suspicion_ = {};
    ambient_unsuspected_ = ambient_;
    return std::nullopt;
  }
  // The first lossy sample began before the link was full.
  if (suspicion_.lossy_samples > 0)
    suspicion_.stretch.append({sample.span, sample.queue, sample.bytes, losses.received, losses.lost});
  if (excess > 0) {
    ++suspicion_.lossy_samples;
    suspicion_.paths |= losses.paths;
  }
  if (suspicion_.paths.count() < paths_to_convince || suspicion_.lossy_samples < kSamplesToConvince ||
      suspicion_.excess < by_chance) {
    suspicion_.excess = std::min(suspicion_.excess, by_chance);
    return std::nullopt;
  }
  const LinkSample stretch = std::exchange(suspicion_, {}).stretch;
  const Overload overload{stretch, std::max(stretch.loss() - ambient_unsuspected_.loss(), kLossLight)};
  if (use == Use::kBelow && overload.loss < kAmbientStepMax) {
    ambient_.lost = ambient_.datagrams * stretch.loss();
    ambient_unsuspected_ = ambient_;
  }
  ambient_ = ambient_unsuspected_;
  loss_off_limit_ = ambient_.loss();
  return overload;
}

void LossWatch::Ambient::add(const Losses& losses, Duration span, double loss_max) {
  const double kept = std::exp(-ratio(span, kMemory));
  const double more = losses.received + losses.lost;
  datagrams = datagrams * kept + more;
  lost = std::min(lost * kept + losses.lost, datagrams * loss_max);
  const double surprise = losses.lost - more * loss();
  squares = std::min(squares * kept + surprise * surprise, lost * kDispersionMax);
}

}  // namespace tallyrun::measure
