#include "measure/path_mtu.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallyrun::measure {
namespace {

// What transit gateways, backbones and tunnels commonly leave. A size in between would save under 0.4%.
constexpr std::size_t kUsual[] = {8500, 4400, PathMtu::kEthernet, 1400, 1280};
// So that random loss does not pass for a narrow path.
constexpr int kProbesMax = 3;
// A size that has failed is tried again after a pause that doubles. The RFC's raise timer is the longest.
constexpr Duration kPauseMin = 10s, kPauseMax = 600s;
// So many probes must pass to end a probation. It doubles if the loss comes back soon after.
constexpr int kProbationProbesMin = 16, kProbationProbesMax = 64;
constexpr Duration kRelapseTime = 5s;

}  // namespace

// Ethernet's size comes first, since most paths end there. Then the search goes down from the top.
std::optional<std::size_t> PathMtu::probe_due(std::size_t ceiling, Instant now) const {
  if (probe_.bytes > 0) return std::nullopt;
  const std::size_t most = now < search_again_ ? std::min(ceiling, fails_ - 1) : ceiling;
  const auto is_open = [&](std::size_t bytes) { return passes_ < bytes && bytes <= most; };
  if (is_open(kEthernet)) return kEthernet;
  if (is_open(ceiling)) return ceiling;
  const auto* const usual = std::ranges::find_if(kUsual, is_open);
  return usual == std::end(kUsual) ? std::nullopt : std::optional{*usual};
}

void PathMtu::on_report(std::size_t largest, Instant covers, Instant now) {
  if (probe_.bytes > 0 && largest >= probe_.bytes) {
    on_probe_passed(now);
  } else if (probe_.bytes > 0 && probe_.sent < covers) {
    on_probe_lost(now);
  }

  if (largest >= data_.bytes) {
    data_ = {};
  } else if (data_.sent < covers) {
    // A black hole, or else the loss of a lone packet. Then the mistake costs one probe.
    passes_ = kBase;
    data_ = {};
  }
}

void PathMtu::on_missed(std::size_t missed, Instant covers, Instant now) {
  if (probation_ && covers < probation_->began) return loss_.skip_report();
  if (passes_ == kBase) return loss_.on_report_of_small(missed);
  if (!loss_.on_report(missed)) return;
  const bool relapsed = now < probation_ended_ + kRelapseTime;
  probes_of_probation_ =
      relapsed ? std::min(2 * probes_of_probation_, kProbationProbesMax) : kProbationProbesMin;
  probation_ = {passes_, now};
  passes_ = passes_ > kEthernet ? kEthernet : kBase;
  probe_ = data_ = {};
  probes_lost_ = probes_passed_ = 0;
}

void PathMtu::on_probe_passed(Instant now) {
  const std::size_t bytes = std::exchange(probe_, {}).bytes;
  if (probation_ && bytes >= probation_->bytes) {
    if (++probes_passed_ < probes_of_probation_) return;
    probation_.reset();
    probation_ended_ = now;
  }
  passes_ = bytes;
  probes_lost_ = probes_passed_ = 0;
}

void PathMtu::on_probe_lost(Instant now) {
  const std::size_t bytes = std::exchange(probe_, {}).bytes;
  const double excused = probation_ ? 3 * loss_.common() * probes_of_probation_ : 0;
  if (++probes_lost_ < kProbesMax + std::floor(excused)) return;
  probes_lost_ = probes_passed_ = 0;
  fails_ = bytes;
  if (now >= search_again_) pause_ = std::clamp(2 * pause_, kPauseMin, kPauseMax);
  search_again_ = now + pause_;
}

}  // namespace tallyrun::measure
