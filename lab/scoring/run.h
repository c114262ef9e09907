// What scoring needs to know of a run, whether the lab or the simulator played it. Times count from the
// start of the load.
#pragma once

#include <algorithm>
#include <functional>
#include <limits>
#include <span>

#include "scenario/scenario.h"

namespace tallyrun::scoring {

// The time of something that never happened.
inline constexpr Duration kForever = Duration::max();
// The latency of a batch that never arrived, or the time until something that never happened.
inline constexpr double kInfinite = std::numeric_limits<double>::infinity();

// A retry can bring the receipt after the delivery, which is no latency at all.
inline double milliseconds_between(Duration from, Duration to) {
  return to == kForever ? kInfinite : std::max(0.0, to_seconds(to - from) * 1e3);
}

struct Period {
  Duration begin{}, end{};

  Duration length() const { return end - begin; }
  bool contains(Duration time) const { return begin <= time && time < end; }
  Period within(Period other) const { return {std::max(begin, other.begin), std::min(end, other.end)}; }
  bool overlaps(Period other) const { return begin < other.end && other.begin < end; }
};

struct Batch {
  Duration due{};
  Duration saved = kForever;
  Duration delivered = kForever;  // at the last other site
  std::uint32_t bytes = 0;
  std::uint16_t origin = 0;
  bool refused = false;
  bool lost_with_disk = false;

  double latency_ms() const { return milliseconds_between(saved, delivered); }
};

struct Run {
  const scenario::Scenario& scenario;
  std::vector<Batch> batches;  // all that were offered, by origin and then by `due`
  std::vector<Period> events;  // when each of the scenario's really took effect, and was undone
  // When a site had each of `batches`. It is asked for one site at a time, since all would not fit in memory.
  std::function<std::vector<Duration>(std::size_t site)> arrivals;
  bool is_ordered = false;  // its subscribers read the one order

  // From saved to read, while all goes well. The order takes three commits.
  Duration latency_promised() const { return (is_ordered ? 6 : 2) * scenario.round_trip_max(); }
  std::size_t sites() const { return scenario.sites.size(); }
  Period scored() const { return {scenario.warmup, scenario.load_end()}; }
  std::span<const Batch> of(std::size_t origin) const {
    return {std::ranges::lower_bound(batches, origin, {}, &Batch::origin),
            std::ranges::upper_bound(batches, origin, {}, &Batch::origin)};
  }
  std::span<const Batch> due_in(std::size_t origin, Period period) const {
    const std::span<const Batch> all = of(origin);
    return {std::ranges::lower_bound(all, period.begin, {}, &Batch::due),
            std::ranges::lower_bound(all, period.end, {}, &Batch::due)};
  }
};

}  // namespace tallyrun::scoring
