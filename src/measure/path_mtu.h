// The largest packet that the path to one peer carries, found as in RFC 8899 and without ICMP.
//
// Each of the peer's heartbeats names the largest packet that it has had from us since the one before. That
// one number acknowledges a probe, and shows a black hole when large packets stop arriving.
//
// A path may also lose only some of its large packets. So much loss puts the size on probation: data goes in
// smaller packets, until a run of probes has fared no worse than those.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "base/time.h"
#include "measure/excess_loss.h"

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
  // A train, by its largest packet.
  void on_sent(std::size_t bytes, std::size_t count, Instant now) {
    loss_.on_sent(count);
    if (bytes > std::max(data_.bytes, kBase) && bytes <= passes_) data_ = {bytes, now};
  }
  // By the time of this report, all that was sent before `covers` should have arrived.
  void on_report(std::size_t largest, Instant covers, Instant now);
  // With each report: how many packets the peer has missed since the one before.
  void on_missed(std::size_t missed, Instant covers, Instant now);

 private:
  // A packet that the peer has yet to report. Zero bytes: there is none.
  struct Awaited {
    std::size_t bytes = 0;
    Instant sent;
  };

  struct Probation {
    std::size_t bytes = 0;  // and all that is larger
    Instant began;
  };

  void on_probe_passed(Instant now);
  void on_probe_lost(Instant now);

  std::size_t passes_ = kBase;
  std::size_t fails_ = 0;  // the least size known to fail, which is believed until `search_again_`
  Instant search_again_ = kLongAgo;
  Duration pause_{};
  int probes_lost_ = 0, probes_passed_ = 0;
  Awaited probe_, data_;
  ExcessLoss loss_;
  std::optional<Probation> probation_;
  Instant probation_ended_ = kLongAgo;
  int probes_of_probation_ = 0;
};

}  // namespace tallyrun::measure
