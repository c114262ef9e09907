#pragma once

#include "lab/scoring/run.h"

namespace tallyrun::scoring {

// How long the slowest of the restarted sites took to save steadily again. Nothing if no restart counts.
std::optional<double> resume_s(const Run& run);

}  // namespace tallyrun::scoring
