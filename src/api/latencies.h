#pragma once

#include <array>

#include "base/time.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

class Histogram {
 public:
  void add(Duration span) {
    const double seconds = to_seconds(span);
    ++count_;
    sum_ += seconds;
    for (std::size_t index = 0; index < kBounds.size(); ++index) counts_[index] += seconds <= kBounds[index];
  }

  v1::Histogram to_message() const {
    v1::Histogram message;
    message.set_count(count_);
    message.set_sum(sum_);
    message.mutable_bounds()->Add(kBounds.begin(), kBounds.end());
    message.mutable_counts()->Add(counts_.begin(), counts_.end());
    return message;
  }

 private:
  static constexpr std::array kBounds{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2,
                                      0.4,   0.6,    0.8,   1.0,  1.5,   2.5,  5.0, 10.0};
  std::array<std::uint64_t, kBounds.size()> counts_{};
  std::uint64_t count_ = 0;
  double sum_ = 0;
};

// What only the API can time. monitoring.proto says what each means.
struct Latencies {
  Histogram save, confirm;
  // One batch at a time is followed until all hold it. Without HTTP nobody looks, and this stays true.
  bool confirming = false;
};

}  // namespace tallyrun::api
