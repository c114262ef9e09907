// The run in windows of 2 s that start every 100 ms: how bad the worst was, and how soon all were good.
#pragma once

#include "lab/scoring/series.h"

namespace tallyrun::scoring {

// `worst_window_p99_ms`, given the bystanders' latencies. Nothing if the period holds no window.
std::optional<double> worst_window_p99_ms(const Series& latencies, Period period);

// Each answer is nothing if there is no window to judge.
class Windows {
 public:
  // The run must outlive this.
  explicit Windows(const Run& run);

  std::optional<double> ramp_s() const;
  // After a change, or its undoing, at this time.
  std::optional<double> recovery_s(Duration change) const;
  // `worst_window_share`.
  std::optional<double> least_share() const;

 private:
  Duration moment_after(Duration time) const;
  // Goodput over the optimum then in force. Nothing if nothing was offered.
  std::optional<double> share_in(Period window) const;

  const Run& run_;
  Series delivered_bytes_, latencies_;
  std::vector<std::pair<Period, Rate>> optima_;
};

}  // namespace tallyrun::scoring
