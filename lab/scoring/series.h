#pragma once

#include "lab/scoring/run.h"
#include "lab/scoring/samples.h"

namespace tallyrun::scoring {

// Values, each at a time, for asking about any period.
class Series {
 public:
  struct Point {
    Duration at;
    double value;
  };

  explicit Series(std::vector<Point> points);

  double sum_in(Period period) const;
  Samples samples_in(Period period) const;
  // The time of the last point. Zero if there is none.
  Duration end() const { return points_.empty() ? 0s : points_.back().at; }

 private:
  std::span<const Point> in(Period period) const;

  std::vector<Point> points_;  // in order of time
};

// The batches' bytes, each at one of its times, such as &Batch::delivered.
Series bytes_by(const Run& run, Duration Batch::*time);
// The batches' latencies in milliseconds, each at the time when it was saved.
Series latencies_of(const Run& run);

}  // namespace tallyrun::scoring
