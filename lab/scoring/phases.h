// A run, divided wherever links or load change, with the optimum in force in each part.
#pragma once

#include "lab/scoring/run.h"

namespace tallyrun::scoring {

struct Phase : Period {
  std::vector<plan::Site> sites;  // the true links, and the load that was really offered
};

// The period, also divided where the warm-up ends.
std::vector<Phase> phases_of(const Run& run, Period period);

// Both are means over the period, by time. The fair rates are by origin.
std::vector<Rate> fair_rates_in(const Run& run, Period period);
std::vector<Rate> goodputs_in(const Run& run, Period period);

// The last 10 s before each change and before the end, in which the plans should be at rest.
std::vector<Period> churn_periods(const scenario::Scenario& scenario);

}  // namespace tallyrun::scoring
