// The run in slots of a tenth of a second, for asking about any window of it.
#pragma once

#include "lab/judge/phases.h"
#include "lab/judge/samples.h"

namespace tallyrun::lab {

class Timeline {
 public:
  static constexpr Duration kStep = 100ms;

  struct Totals {
    double offered_bytes = 0, saved_bytes = 0, delivered_bytes = 0;
    Samples latencies_ms;  // of the batches saved
  };

  explicit Timeline(const Fates& fates);

  Duration end() const { return kStep * slots_.size(); }
  // Of the slots that begin in the period.
  Totals in(Period period) const;

 private:
  Totals& slot(Moment moment);

  std::vector<Totals> slots_;
};

}  // namespace tallyrun::lab
