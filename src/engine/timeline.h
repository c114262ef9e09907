// When one stream's commit point stood where. It is coarser the further back it goes, and errs only low.
#pragma once

#include <vector>

#include "base/time.h"
#include "ledger/cursor.h"

namespace tallyrun::engine {

class Timeline {
 public:
  void record(ledger::Sequence next, std::size_t moments_max, Instant now);
  // Zero if that was before its first record.
  ledger::Sequence at(Instant then) const;

 private:
  struct Moment {
    Instant at;
    ledger::Sequence next = 0;
  };

  void thin_out(double gap_per_age, Instant now);

  std::vector<Moment> moments_;  // the oldest first
};

}  // namespace tallyrun::engine
