// Running totals of one site. They add up over sites, and subtract over time.
#pragma once

#include <array>
#include <cstddef>

namespace tallyrun::sim::flow {

enum Count {
  // Known to the network, in whole IP packets.
  kUplinkCapacity,
  kDownlinkCapacity,
  kUplinkBytes,
  kUplinkPackets,
  kDownlinkBytes,
  kDroppedWithoutKeys,
  kDroppedAtUplink,
  kDroppedInCore,
  kDroppedAtDownlink,
  kDroppedAtSocket,
  // Known to the host.
  kSavedBytes,
  kAcceptedBlockBytes,
  kAcceptedBatchBytes,
  kWrongBlocks,
  kTurns,
  kHandshakes,  // counted at both ends
  kCpuSeconds,
  // By the node's own word.
  kControlBytes,
  kRepairBytes,
  kDuplicateBytes,
  kRepairRequests,
  kReroutedBytes,
  kStalledRelays,
  kDroppedForMemory,
  kStaleRelayBytes,
  kCounts
};

class Tally {
 public:
  double operator[](Count count) const { return counts_[count]; }

  template <typename Number>
  void add(Count count, Number amount) {
    counts_[count] += static_cast<double>(amount);
  }
  Tally operator+(Tally other) const {
    for (std::size_t count = 0; count < kCounts; ++count) other.counts_[count] += counts_[count];
    return other;
  }
  Tally operator-(Tally other) const {
    for (double& count : other.counts_) count = -count;
    return *this + other;
  }

 private:
  std::array<double, kCounts> counts_{};
};

}  // namespace tallyrun::sim::flow
