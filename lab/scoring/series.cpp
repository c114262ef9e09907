#include "lab/scoring/series.h"

namespace tallyrun::scoring {

Series::Series(std::vector<Point> points) : points_{std::move(points)} {
  std::ranges::sort(points_, {}, &Point::at);
}

std::span<const Series::Point> Series::in(Period period) const {
  if (period.length() <= 0s) return {};
  return {std::ranges::lower_bound(points_, period.begin, {}, &Point::at),
          std::ranges::lower_bound(points_, period.end, {}, &Point::at)};
}

double Series::sum_in(Period period) const {
  double sum = 0;
  for (const Point& point : in(period)) sum += point.value;
  return sum;
}

Samples Series::samples_in(Period period) const {
  Samples samples;
  for (const Point& point : in(period)) samples.add(point.value);
  return samples;
}

Series bytes_by(const Run& run, Duration Batch::*time) {
  std::vector<Series::Point> points;
  for (const Batch& batch : run.batches) {
    if (batch.*time != kForever) points.push_back({batch.*time, static_cast<double>(batch.bytes)});
  }
  return Series{std::move(points)};
}

Series latencies_of(const Run& run) {
  std::vector<Series::Point> points;
  for (const Batch& batch : run.batches) {
    if (batch.saved != kForever) points.push_back({batch.saved, batch.latency_ms()});
  }
  return Series{std::move(points)};
}

}  // namespace tallyrun::scoring
