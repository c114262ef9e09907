// Notices that a path loses more than it does of small packets alone, as when packets are balanced over two
// links of which one is narrow. It is a cumulative sum (CUSUM), so a heavy loss shows soon, and a light one
// in the end.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tallyrun::measure {

class ExcessLoss {
 public:
  void on_sent(std::uint64_t count) { sent_ += static_cast<double>(count); }
  // Takes the packets that the peer has missed since its last report. True if that is too many.
  [[nodiscard]] bool on_report(std::uint64_t missed);
  // The same, for a time in which only small packets were sent.
  void on_report_of_small(std::uint64_t missed);
  void skip_report() { sent_ = 0; }

  // The share that is lost whatever the size.
  double common() const { return std::min(of_small_.share(), lately_.share()); }

 private:
  struct Average {
    void add(double more_lost, double more_sent);
    double share() const { return sent > 0 ? lost / sent : 0; }

    double lost = 0, sent = 0;
  };

  double sent_ = 0;  // since the last report
  Average of_small_, lately_;
  double excess_ = 0;
};

}  // namespace tallyrun::measure
