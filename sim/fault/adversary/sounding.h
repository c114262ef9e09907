// Checks for harm that only slows honest streams down, and that waiting for progress would therefore miss.
#pragma once

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

// Whether hostile members spoil honest streams or crowd them out of memory, it shows in the same way: a
// member asks for bytes that an honest one has already brought it. This saves a few small batches, one at a
// time, and fails the run if some member fetches most of them twice. No hostile member may be altering what
// it relays, since that does spoil a block, and is paid for.
void expect_arrivals_to_be_kept(World& world, Dice& dice);

// Runs for a while, and fails the run if all that time some honest origin may send less than a tenth of what
// the honest members' links would give it.
void expect_origins_to_keep_a_tenth(World& world, Duration length);

}  // namespace tallyrun::sim::fault
