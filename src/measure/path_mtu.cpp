#include "measure/path_mtu.h"

#include <algorithm>
#include <utility>

namespace tallyrun::measure {
namespace {

// What transit gateways, backbones and tunnels commonly leave. A size in between would save under 0.4%.
constexpr std::size_t kUsual[] = {8500, 4400, PathMtu::kEthernet, 1400, 1280};
// So that random loss does not pass for a narrow path.
constexpr int kProbesMax = 3;
// A size that has failed is tried again after a pause that doubles. The RFC's raise timer is the longest.
constexpr Duration kPauseMin = 10s, kPauseMax = 600s;
// So many probes must pass before a lossy size is used again. It doubles with each relapse.
constexpr int kProbesOfLossyMin = 16, kProbesOfLossyMax = 64;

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
    on_probe_passed();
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

// One step down costs little if it is a mistake, and the counts will tell whether it is enough.
void PathMtu::on_counts(const std::optional<SizeCounts>& arrived, Instant covers, Instant now) {
  if (!loss_.on_report(arrived, covers, now) || passes_ == kBase) return;
  lossy_ = passes_;
  probes_of_lossy_ = std::clamp(2 * probes_of_lossy_, kProbesOfLossyMin, kProbesOfLossyMax);
  give_up(lossy_, now);
  const auto* const below =
      std::ranges::find_if(kUsual, [&](std::size_t bytes) { return bytes < lossy_ && bytes <= kEthernet; });
  passes_ = below == std::end(kUsual) ? kBase : *below;
  data_ = {};
}

void PathMtu::on_probe_passed() {
  const std::size_t bytes = std::exchange(probe_, {}).bytes;
  if (bytes >= lossy_) {
    if (++probes_passed_ < probes_of_lossy_) return;
    lossy_ = SIZE_MAX;
  }
  passes_ = bytes;
  probes_lost_ = probes_passed_ = 0;
}

void PathMtu::on_probe_lost(Instant now) {
  const std::size_t bytes = std::exchange(probe_, {}).bytes;
  const double excused = 1.5 * loss_.common_loss() * (probes_passed_ + probes_lost_);
  if (++probes_lost_ >= kProbesMax + excused) give_up(bytes, now);
}

void PathMtu::give_up(std::size_t bytes, Instant now) {
  probe_ = {};
  probes_lost_ = probes_passed_ = 0;
  fails_ = bytes;
  if (now >= search_again_) pause_ = std::clamp(2 * pause_, kPauseMin, kPauseMax);
  search_again_ = now + pause_;
}

}  // namespace tallyrun::measure
