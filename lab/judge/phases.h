// The run, divided wherever links or load change, with the optimum in force in each part.
#pragma once

#include "lab/judge/fates.h"

namespace tallyrun::lab {

struct Period {
  Duration begin{}, end{};

  Duration length() const { return end - begin; }
  bool contains(Duration time) const { return begin <= time && time < end; }
};

struct Phase : Period {
  std::vector<plan::Site> sites;  // the true links, and the load that was really offered
  std::vector<Rate> fair_rates;
  Rate optimum;
};

// The warm-up, if there is one, is the first.
std::vector<Phase> phases_of(const Fates& fates);

// The last 10 s before each change and before the end, in which the plans should be at rest.
std::vector<Period> churn_periods(const scenario::Scenario& scenario);

}  // namespace tallyrun::lab
