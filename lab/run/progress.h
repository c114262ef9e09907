// Follows a run from second to second: tells how it goes, and decides when it is over.
#pragma once

#include "lab/run/clients.h"

namespace tallyrun::lab {

class Progress {
 public:
  // `subscribers` is the number whose deliveries are in the totals.
  Progress(const scenario::Scenario& scenario, std::size_t subscribers)
      : scenario_{scenario}, subscribers_{subscribers} {}

  void note(Moment now, const Clients::Totals& totals);
  // From the last answer or delivery, or the end of the load, to the last note.
  Duration quiet_for() const { return noted_ - std::max<Duration>(moved_, scenario_.load_end()); }

 private:
  const scenario::Scenario& scenario_;
  std::size_t subscribers_;
  Moment moved_{}, printed_{}, noted_{};
  Clients::Totals last_, last_printed_;
};

// Ctrl-C and its kin only set a flag from now on, so that the lab can clean up. A second one ends it at once.
void catch_interrupts();
// Fails if there has been one.
absl::Status sleep_until(Instant instant);

}  // namespace tallyrun::lab
