// Tells whether a path loses its large packets more often than its small ones, as when packets are balanced
// over two links of which one is narrow. The receiver counts what arrives, and the sender compares.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tallyrun::measure {

// Running totals of packets. A large one is more than every path must carry.
struct SizeCounts {
  std::uint64_t small = 0, large = 0;

  void add(bool is_large, std::uint64_t count) { (is_large ? large : small) += count; }
  bool operator==(const SizeCounts&) const = default;
};

// The receiver's half. It reports only while it misses more than one packet in fifty, so a clean path pays
// nothing.
class ArrivalsBySize {
 public:
  void on_packet(bool is_large, int missed);
  std::optional<SizeCounts> report();

 private:
  SizeCounts arrived_;
  std::int64_t lossiness_ = 0;
};

// The sender's half.
class LossBySize {
 public:
  void on_sent(bool is_large, std::uint64_t count) { sent_.add(is_large, count); }
  // True if large packets have proved to fare worse. By the time of the report, all that was sent before
  // `covers` should have arrived.
  [[nodiscard]] bool on_report(const std::optional<SizeCounts>& arrived, Instant covers, Instant now);
  // The share that packets of any size are losing, at least.
  double common_loss() const { return common_loss_; }

 private:
  struct Trial {
    SizeCounts sent_before, arrived_before;
    SizeCounts sent;  // up to `until`
    Instant until;
    int verdicts = 0, verdicts_against = 0;
    double large_lost = 0;  // at the last verdict against
  };

  SizeCounts sent_;
  std::optional<Trial> trial_;
  double common_loss_ = 0;
};

}  // namespace tallyrun::measure
