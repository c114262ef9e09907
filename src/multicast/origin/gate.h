// Admission: how fast, and in how large blocks, this origin may save. Batches wait here, before they are
// saved, so that every queue after it can stay short. The rate comes from routes.h.
#pragma once

#include "measure/meter.h"
#include "multicast/origin/dispatcher.h"

namespace tallyrun::multicast {

class Gate {
 public:
  Gate(const Context& context, const Plan& plan, const Dispatcher& dispatcher, Random& random)
      : context_{context}, plan_{plan}, dispatcher_{dispatcher}, random_{random} {}

  void on_offered(std::size_t bytes, Instant now);
  void on_admitted(std::size_t bytes, std::size_t batches, Instant now);
  Admission admission(std::size_t waiting_bytes, Instant now);

  // What clients offer, plus enough to clear a backlog within two seconds.
  Rate demand(Instant now) const;

 private:
  double block_bytes_for(Rate rate) const;
  Rate batches_allowed() const;
  void draw_first_turn(std::size_t bytes, Instant now);

  const Context& context_;
  const Plan& plan_;
  const Dispatcher& dispatcher_;
  Random& random_;
  measure::Meter offered_{1s};          // a few heartbeats, so that the plan follows a surge
  measure::Meter offered_usually_{4s};  // without the noise of arrivals
  std::size_t waiting_bytes_ = 0;
  Instant asked_ = kLongAgo;
  Instant first_turn_ = kLongAgo;  // after a quiet time
  Pacer pacer_;
  Pacer batch_pacer_;  // counts batches, and not bytes
};

}  // namespace tallyrun::multicast
