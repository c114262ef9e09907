#include "scenario/load.h"

#include <cmath>

namespace tallyrun::scenario {
namespace {

double mean_of(SizeRange sizes) {
  const auto least = static_cast<double>(sizes.least);
  const auto most = static_cast<double>(sizes.most);
  return sizes.least == sizes.most ? least : (most - least) / std::log(most / least);
}

std::size_t draw(SizeRange sizes, Random& random) {
  const auto least = static_cast<double>(sizes.least);
  return std::llround(least * std::pow(static_cast<double>(sizes.most) / least, random.fraction()));
}

}  // namespace

double mean_batch_bytes(SizeRange payload_bytes) { return mean_of(payload_bytes) + kSignatureBytes; }

Load::Load(const Scenario& scenario, std::size_t site)
    : scenario_{scenario},
      site_{site},
      random_{Random{Random{scenario.seed}.next() + site}.next()},
      burst_phase_{random_.up_to(scenario.burst_on + scenario.burst_off)} {}

std::optional<Offer> Load::next() {
  while (now_ < scenario_.load_end()) {
    if (now_ >= stretch_end_) begin_stretch();
    // Poisson arrivals have no memory, so a wait that overshoots the stretch can be drawn afresh.
    const double wait = -std::log(1 - random_.fraction());
    if (wait < batches_per_second_ * to_seconds(stretch_end_ - now_)) {
      now_ += from_seconds(wait / batches_per_second_);
      return Offer{now_, draw(scenario_.sites[site_].batch_bytes, random_)};
    }
    now_ = stretch_end_;
  }
  return std::nullopt;
}

void Load::begin_stretch() {
  const Site site = scenario_.site_at(site_, now_);
  batches_per_second_ = site.offered.bytes_per_second / mean_batch_bytes(site.batch_bytes);
  stretch_end_ = scenario_.load_end();
  for (const Duration time : scenario_.turning_points()) {
    if (time > now_) stretch_end_ = std::min(stretch_end_, time);
  }
  if (scenario_.burst_off == 0s) return;

  const Duration period = scenario_.burst_on + scenario_.burst_off;
  const Duration into = (now_ + burst_phase_) % period;
  const bool on = into < scenario_.burst_on;
  batches_per_second_ *= on ? ratio(period, scenario_.burst_on) : 0;
  stretch_end_ = std::min(stretch_end_, now_ - into + (on ? scenario_.burst_on : period));
}

}  // namespace tallyrun::scenario
