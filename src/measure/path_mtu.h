// The largest packet that the path to one peer carries, found as in RFC 8899 and without ICMP.
//
// Each of the peer's heartbeats names the largest packet that it has had from us since the one before. That
// one number acknowledges a probe, and shows a black hole when large packets stop arriving. If only some
// of them do, it takes counts to see that: loss_by_size.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "measure/loss_by_size.h"

namespace tallyrun::measure {

// Sizes count whole IP packets.
class PathMtu {
 public:
  // Every path is taken to carry this much.
  static constexpr std::size_t kBase = 1200;
  static constexpr std::size_t kEthernet = 1500;

  std::size_t value() const { return passes_; }

  // The size to try now, if any. None is larger than `ceiling`.
  std::optional<std::size_t> probe_due(std::size_t ceiling, Instant now) const;
  void on_probe_sent(std::size_t bytes, Instant now) { probe_ = {bytes, now}; }
  // Packets that are no probes.
  void on_sent(std::size_t bytes, std::size_t count, Instant now) {
    loss_.on_sent(bytes > kBase, count);
    if (bytes > std::max(data_.bytes, kBase) && bytes <= passes_) data_ = {bytes, now};
  }
  // By the time of this report, all that was sent before `covers` should have arrived.
  void on_report(std::size_t largest, Instant covers, Instant now);
  void on_counts(const std::optional<SizeCounts>& arrived, Instant covers, Instant now);

 private:
  // A packet that the peer has yet to report. Zero bytes: there is none.
  struct Awaited {
    std::size_t bytes = 0;
    Instant sent;
  };

  void on_probe_passed();
  void on_probe_lost(Instant now);
  void give_up(std::size_t bytes, Instant now);

  std::size_t passes_ = kBase;
  std::size_t fails_ = 0;  // the least size known to fail, which is believed until `search_again_`
  Instant search_again_ = kLongAgo;
  Duration pause_{};
  int probes_lost_ = 0, probes_passed_ = 0;
  Awaited probe_, data_;
  LossBySize loss_;
  // The least size that has been lossy. One probe proves nothing of it.
  std::size_t lossy_ = SIZE_MAX;
  int probes_of_lossy_ = 0;
};

}  // namespace tallyrun::measure
