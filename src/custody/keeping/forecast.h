#pragma once

#include <optional>

#include "base/rate.h"
#include "store/stream.h"

namespace tallyrun::custody {

// When a store's disk will be full.
class Forecast {
 public:
  void observe(const store::Usage& before, const store::Usage& after, Duration span);
  // Nothing if nothing on that disk grows.
  std::optional<Duration> full_in(const store::Usage& usage) const;

 private:
  Rate growth_, growth_lately_;
  Rate loss_of_room_;  // also to the other store, and to whatever else is on that disk
  Duration untrimmed_for_ = 24h;
};

}  // namespace tallyrun::custody
