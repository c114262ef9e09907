// Finds every violation that scenarios/SCORING.md lists.
#pragma once

#include "lab/judge/fates.h"

namespace tallyrun::lab {

// Fills in violations, lost_with_disk and order_undecided.
void check(const Fates& fates, Report& report);

}  // namespace tallyrun::lab
