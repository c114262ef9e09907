// How fast this machine is today, at the two things on which a node spends most.
#pragma once

#include "lab/history/history.h"

namespace tallyrun::lab {

// Takes all cores for about a second. Its threads have ended when it returns.
void measure_machine(Yardstick& yardstick);

}  // namespace tallyrun::lab
