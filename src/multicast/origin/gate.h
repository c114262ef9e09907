// Admission. Batches wait here, before they are saved, so that every queue after it can stay short.
#pragma once

#include "measure/meter.h"
#include "multicast/origin/dispatcher.h"

namespace tallyrun::multicast {

class Gate {
 public:
  Gate(const Context& context, const Plan& plan, const Dispatcher& dispatcher)
      : context_{context}, plan_{plan}, dispatcher_{dispatcher} {}

  void on_offered(std::size_t bytes, Instant now);
  void on_admitted(std::size_t bytes, Instant now);
  Admission admission(std::size_t waiting_bytes, Instant now);

  // What clients offer, plus enough to clear a backlog within two seconds.
  Rate demand(Instant now) const;

 private:
  Duration linger() const { return context_.timing.round_trip_max / 5; }
  double block_bytes_for(Rate rate) const;

  const Context& context_;
  const Plan& plan_;
  const Dispatcher& dispatcher_;
  measure::Meter offered_{1s};
  measure::Meter offered_usually_{4s};
  std::size_t waiting_bytes_ = 0;
  Instant asked_ = kLongAgo;
  Pacer pacer_;
};

}  // namespace tallyrun::multicast
