#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

namespace tallyrun::lab {

// Measurements, any of which may be infinite.
class Samples {
 public:
  void add(double value) { values_.push_back(value); }
  void add(const Samples& more) { values_.insert(values_.end(), more.values_.begin(), more.values_.end()); }

  // The least value that `part` of all do not exceed. Zero if there are none.
  double quantile(double part) {
    if (values_.empty()) return 0;
    if (sorted_ != values_.size()) std::sort(values_.begin(), values_.end());
    sorted_ = values_.size();
    const double rank = std::ceil(part * static_cast<double>(values_.size()) - 1e-6);
    return values_[static_cast<std::size_t>(std::max(rank, 1.0)) - 1];
  }

 private:
  std::vector<double> values_;
  std::size_t sorted_ = 0;
};

}  // namespace tallyrun::lab
