#include "measure/throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

constexpr Duration kPeriod = 250ms;
// A wait of twice the tolerated one takes this much off in a period. Longer ones count up to kExcessMax.
constexpr double kGain = 0.06, kExcessMax = 3;
// A limit far above the use would not be felt, so it falls to near the use at once, but at most by half.
constexpr double kAboveUse = 1.3, kFallMax = 0.5;
// Under this part of the tolerated wait the shortage is over, and recovery is fast.
constexpr double kClear = 0.33, kRecovery = 1.25;
// The cause may be another program, which no throttle of ours would cure.
constexpr double kPartMin = 0.15;

}  // namespace

void Throttle::poll(const Inputs& inputs, Instant now) {
  if (now < due_) return;
  due_ = now + kPeriod;
  const Duration mean = std::exchange(waited_, {}) / std::max(std::exchange(datagrams_, 0), 1);
  // The lesser of two periods, since a pause shows in only one.
  wait_ = std::max<Duration>(std::min(mean, std::exchange(mean_before_, mean)) - inputs.wait_intended, 0s);

  const double load = ratio(wait_, inputs.wait_tolerated);
  if (load > 1) part_ = std::clamp(inputs.uplink_use * kAboveUse, part_ * kFallMax, part_);
  const double step = load < kClear ? kRecovery : std::exp(-kGain * std::min(load - 1, kExcessMax));
  part_ = std::min(1.0, std::max({part_ * step, kPartMin, inputs.part_needed}));
}

}  // namespace tallyrun::measure
