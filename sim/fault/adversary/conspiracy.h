// Sets hostile members to work together, as long as they are fewer than a third.
#pragma once

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

// Whether the network must bear it if these members lie, or are gone, besides all that do or are already.
bool can_bear(World& world, const std::set<MemberId>& liars, const std::set<MemberId>& gone = {});

// Those that are hostile already and some more, or nobody if there may be no liar.
std::vector<MemberId> recruit(World& world, Dice& dice);

// Gives each of them some vices.
void conspire(World& world, const std::vector<MemberId>& members, Dice& dice);

}  // namespace tallyrun::sim::fault
