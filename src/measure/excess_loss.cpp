#include "measure/excess_loss.h"

#include <algorithm>
#include <utility>

namespace tallyrun::measure {
namespace {

// Repair mends so much at less cost than smaller packets have.
constexpr double kShareTolerated = 0.04;
// In packets. One report cannot bring that many, since a full queue drops a burst and then recovers.
constexpr double kExcessMax = 15, kExcessOfAReportMax = 10;
constexpr double kMemory = 0.9;  // from one report to the next

}  // namespace

bool ExcessLoss::on_report(std::uint64_t missed) {
  const double sent = std::exchange(sent_, 0), lost = static_cast<double>(missed);
  const double tolerated = sent * (kShareTolerated + 2 * common());
  lately_.add(lost, sent);
  excess_ = std::max(0.0, excess_ + std::min(lost - tolerated, kExcessOfAReportMax));
  if (excess_ < kExcessMax) return false;
  excess_ = 0;
  return true;
}

void ExcessLoss::on_report_of_small(std::uint64_t missed) {
  for (Average* average : {&of_small_, &lately_}) average->add(static_cast<double>(missed), sent_);
  sent_ = 0;
}

void ExcessLoss::Average::add(double more_lost, double more_sent) {
  sent = sent * kMemory + more_sent;
  lost = std::min(lost * kMemory + more_lost, sent);
}

}  // namespace tallyrun::measure
