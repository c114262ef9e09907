// Which sites a fault excuses and for how long, and what the others saw meanwhile.
#pragma once

#include "lab/scoring/series.h"

namespace tallyrun::scoring {

class Bystanders {
 public:
  // The run must outlive this.
  explicit Bystanders(const Run& run);

  // From the end of one of the scenario's faults until all its sites had caught up.
  double catch_up_s(std::size_t event) const { return catch_up_s_[event]; }
  // As latencies_of(run), but only of batches from bystanders, and only until every bystander had them.
  Series latencies() const;
  // `bystander_share`. Nothing if no window has two bystanders with something to deliver.
  std::optional<double> least_share() const;

 private:
  bool absent(std::size_t site, Period period) const;
  // What the network of the period's bystanders could have carried for them, in bytes.
  double room_in(Period period, double saved_by_others) const;

  const Run& run_;
  std::vector<std::vector<Period>> absences_;  // by site: when it was no bystander for the batches saved
  std::vector<double> catch_up_s_;
};

}  // namespace tallyrun::scoring
