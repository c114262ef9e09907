// A queue on our downlink delays the probes of every peer alike, so it is the least of their delays.
//
// So does a virtual machine that waits for a core, before its kernel stamps them. But a link with a queue is
// never silent, and a machine that keeps up soon has no delay again. So a sample outlasts each silence, until
// a probe comes that has not waited through it. See journal/shared-machines.md.
#pragma once

#include <optional>
#include <set>

#include "measure/link_sample.h"
#include "measure/reordering.h"

namespace tallyrun::measure {

class DownlinkGauge {
 public:
  void on_datagram(MemberId from, std::size_t bytes, int missed, std::uint32_t count = 1);
  // Datagrams came from the first time until the last.
  void on_arrivals(Instant first, Instant last);
  // Ends a sample if `span` has passed and enough of the `senders` have been heard in it.
  std::optional<LinkSample> on_probe(MemberId from, Duration queue, Instant arrived, Duration span,
                                     std::size_t senders);

 private:
  std::optional<Instant> opened_;
  std::optional<Instant> arrived_;  // the last datagram
  Duration gap_usual_{};
  Instant silent_until_ = kLongAgo;
  LinkSample sample_{0s, Duration::max()};
  std::set<MemberId> heard_;
  std::size_t held_up_ = 0;  // probes that have waited through a silence
  NewLosses new_losses_;
};

}  // namespace tallyrun::measure
