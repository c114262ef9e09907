// The batches that one site's clients offer: an open loop, so it never waits for the system.
#pragma once

#include "base/random.h"
#include "scenario/scenario.h"

namespace tallyrun::scenario {

// A batch's bytes are its payload and its producer's signature, in the offered rate as in the goodput.
inline constexpr std::size_t kSignatureBytes = 64;

double mean_batch_bytes(SizeRange payload_bytes);

struct Offer {
  Duration due{};  // from the start of the run
  std::size_t payload_bytes = 0;

  std::size_t bytes() const { return payload_bytes + kSignatureBytes; }
};

// Poisson arrivals of log-uniform sizes, in bursts if the scenario says so, following its set_load events.
// The same seed and site give the same offers. The scenario must outlive this.
class Load {
 public:
  Load(const Scenario& scenario, std::size_t site);

  // In order of `due`. Nothing once the load has ended.
  std::optional<Offer> next();

 private:
  // Moves on to the next stretch of time with a constant rate of arrivals.
  void begin_stretch();

  const Scenario& scenario_;
  std::size_t site_;
  Random random_;
  Duration burst_phase_;
  Duration now_{};
  Duration stretch_end_{};
  double batches_per_second_ = 0;
};

}  // namespace tallyrun::scenario
