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
constexpr double kOfOtherWay = 1.5;  // both figures are noisy
// A link carries at least what has passed it. If it still loses at this part of that, it is not full.
constexpr double kYieldedInVain = 0.85;

}  // namespace

// Of the ambient loss. One if all of it is believed.
double LossWatch::credible_max(const LinkTuning& tuning) {
  const double borne_out = kOfOtherWay * tuning.loss_other_way;
  if (ambient_.loss() > borne_out + kLossLight) return doubt_.is_refuted ? 1 : borne_out;
  doubt_ = {};
  return 1;
}

void LossWatch::judge_yielding(const LinkSample& stretch, const LinkTuning& tuning) {
  doubt_.is_refuted = stretch.rate() < doubt_.passed * kYieldedInVain;
  doubt_.passed =
      std::max(doubt_.passed, stretch.rate() * (tuning.bytes_include_lost ? 1 - stretch.loss() : 1));
}

std::optional<Overload> LossWatch::on_sample(const LinkSample& sample, Use use, const LinkTuning& tuning) {
  const Losses& losses = sample.all_paths;
  seen_.add(losses, sample.span, kLossHeavy);
  const bool is_near = use != Use::kUnknownOrLow;
  const double credible = std::max(credible_max(tuning), is_near ? 0.0 : 1.0);
  const double ambient = std::min(ambient_.loss(), credible);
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
  if (suspicion_.paths.count() < tuning.paths_to_convince || suspicion_.lossy_samples < kSamplesToConvince ||
      suspicion_.excess < by_chance) {
    suspicion_.excess = std::min(suspicion_.excess, by_chance);
    return std::nullopt;
  }
  const LinkSample stretch = std::exchange(suspicion_, {}).stretch;
  const Overload overload{
      stretch, std::max(stretch.loss() - std::min(ambient_unsuspected_.loss(), credible), kLossLight)};
  if (credible < 1) judge_yielding(stretch, tuning);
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
