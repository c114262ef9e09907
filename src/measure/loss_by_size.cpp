#include "measure/loss_by_size.h"

#include <algorithm>
#include <cmath>

namespace tallyrun::measure {
namespace {

// Each arrival takes one off. So three losses begin the reports, and a thousand arrivals end them.
constexpr std::int64_t kWeightOfALoss = 50, kLossinessReported = 120, kLossinessMax = 1000;
// A full queue drops the end of a train, which is of large packets. But it does not go on doing so.
constexpr int kVerdictsAgainstMin = 2;
// Then a trial begins anew, lest a long past hide a change.
constexpr int kVerdictsMax = 40;
// Repair mends less than this at less cost than smaller packets have.
constexpr double kExcessMin = 0.04;
constexpr double kStandardErrorsMin = 4;  // the test is repeated all day
constexpr double kSmoothing = 0.1;

struct Fate {
  // What was in flight at either end of the trial counts as arrived, though not as sent. So `lost` is a lower
  // bound.
  Fate(std::uint64_t sent_count, std::uint64_t arrived)
      : sent{static_cast<double>(sent_count)},
        lost{static_cast<double>(sent_count - std::min(arrived, sent_count))} {}

  double share_lost() const { return sent > 0 ? lost / sent : 0; }

  double sent, lost;
};

// The test of two proportions.
bool fares_worse(const Fate& large, const Fate& small) {
  if (large.sent == 0 || small.sent == 0) return false;
  const double overall = (large.lost + small.lost) / (large.sent + small.sent);
  const double error = std::sqrt(overall * (1 - overall) * (1 / large.sent + 1 / small.sent));
  return large.share_lost() - small.share_lost() > std::max(kExcessMin, kStandardErrorsMin * error);
}

}  // namespace

void ArrivalsBySize::on_packet(bool is_large, int missed) {
  arrived_.add(is_large, 1);
  lossiness_ = std::clamp<std::int64_t>(lossiness_ + kWeightOfALoss * missed - 1, 0, kLossinessMax);
}

std::optional<SizeCounts> ArrivalsBySize::report() {
  if (lossiness_ >= kLossinessReported) return arrived_;
  arrived_ = {};
  return std::nullopt;
}

bool LossBySize::on_report(const std::optional<SizeCounts>& arrived, Instant covers, Instant now) {
  if (!arrived) {
    trial_.reset();
    common_loss_ = 0;
    return false;
  }
  if (!trial_ || trial_->verdicts == kVerdictsMax || arrived->large < trial_->arrived_before.large ||
      arrived->small < trial_->arrived_before.small) {
    trial_ = Trial{sent_, *arrived, sent_, now};
    return false;
  }
  Trial& trial = *trial_;
  if (trial.sent != trial.sent_before && covers < trial.until) return false;

  const Fate large{trial.sent.large - trial.sent_before.large, arrived->large - trial.arrived_before.large};
  const Fate small{trial.sent.small - trial.sent_before.small, arrived->small - trial.arrived_before.small};
  trial.sent = sent_;
  trial.until = now;
  ++trial.verdicts;
  common_loss_ = std::lerp(common_loss_, std::min(large.share_lost(), small.share_lost()), kSmoothing);
  if (large.lost <= trial.large_lost || !fares_worse(large, small)) return false;
  trial.large_lost = large.lost;
  if (++trial.verdicts_against < kVerdictsAgainstMin) return false;
  trial_.reset();
  return true;
}

}  // namespace tallyrun::measure
