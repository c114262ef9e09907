// A queue on our downlink delays the probes of every peer alike, so it is the least of their delays.
#pragma once

#include <optional>
#include <set>

#include "measure/link_sample.h"
#include "measure/reordering.h"

namespace tallyrun::measure {

class DownlinkGauge {
 public:
  void on_datagram(MemberId from, std::size_t bytes, int missed, std::uint32_t count = 1);
  // Ends a sample if `span` has passed and enough of the `senders` have been heard in it.
  std::optional<LinkSample> on_probe(MemberId from, Duration queue, Instant arrived, Duration span,
                                     std::size_t senders);

 private:
  std::optional<Instant> opened_;
  LinkSample sample_{0s, Duration::max()};
  std::set<MemberId> heard_;
  NewLosses new_losses_;
};

}  // namespace tallyrun::measure
