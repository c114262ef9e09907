#pragma once

#include "sim/fault/profile.h"
#include "sim/fault/trace.h"

namespace tallyrun::sim::fault {

// One whole run: a storm of faults under load, then calm, then an ordeal under which the members must keep
// working, and at last an audit of all that they retain. The same seed gives the same run.
Verdict simulate(std::uint64_t seed, Detail detail = Detail::kSilent, const Profile* forced = nullptr,
                 bool is_ordered = false);

}  // namespace tallyrun::sim::fault
