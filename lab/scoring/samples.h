#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace tallyrun::scoring {

// Measurements, any of which may be infinite.
class Samples {
 public:
  void add(double value) {
    values_.push_back(value);
    sorted_ = false;
  }
  bool empty() const { return values_.empty(); }
  // Worth its time only before asking for many quantiles.
  void sort() {
    std::ranges::sort(values_);
    sorted_ = true;
  }

  // The least value that `part` of all do not exceed. Zero if there are none.
  double quantile(double part) {
    if (values_.empty()) return 0;
    const double rank = std::ceil(part * static_cast<double>(values_.size()) - 1e-6);
    const auto place = values_.begin() + static_cast<std::ptrdiff_t>(std::max(rank, 1.0)) - 1;
    if (!sorted_) std::nth_element(values_.begin(), place, values_.end());
    return *place;
  }

 private:
  std::vector<double> values_;
  bool sorted_ = false;
};

}  // namespace tallyrun::scoring
