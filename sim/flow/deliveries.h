// When each saved block had reached everyone, and what follows from that for any period.
#pragma once

#include "sim/flow/record.h"

namespace tallyrun::sim::flow {

inline constexpr Duration kForever = Duration::max();

inline Duration time_between(Duration begin, Duration end) {
  return end == kForever ? kForever : end - begin;
}

struct Period {
  Duration begin{}, end{};

  bool contains(Duration time) const { return begin <= time && time < end; }
  Duration length() const { return end - begin; }
};

class Latencies {
 public:
  void add(Duration latency, std::size_t batches);
  // The least latency that this part of the batches stays within. Zero if there are none.
  Duration quantile(double part);

 private:
  std::vector<std::pair<Duration, std::size_t>> entries_;
  std::size_t batches_ = 0;
};

struct Delivery {
  std::size_t origin = 0;
  std::size_t index = 0;  // in its stream
  Block block;
  Duration delivered_at{};

  Duration latency() const { return time_between(block.saved_at, delivered_at); }
};

class Deliveries {
 public:
  explicit Deliveries(const Record& record);

  const Record& record() const { return record_; }
  std::span<const Delivery> all() const { return deliveries_; }
  std::span<const Delivery> saved_in(Period period) const;
  Duration accepted_at(const Delivery& delivery, std::size_t site) const;

  Latencies latencies(Period period) const;
  // Both by origin. The fair rates follow the load that was really offered between any two changes.
  std::vector<Rate> goodputs(Period period) const;
  std::vector<Rate> fair_rates(Period period) const;
  // The period, cut wherever links or load change.
  std::vector<Period> stretches(Period period) const;

 private:
  const Record& record_;
  std::vector<Delivery> deliveries_;  // in the order of saving
};

Rate sum_of(const std::vector<Rate>& rates);

}  // namespace tallyrun::sim::flow
