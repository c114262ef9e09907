// Each stream ranks the members, and the first few keep what some member has not released.
#pragma once

#include "ledger/roster.h"

namespace tallyrun::ledger {

// The first `count`: the origin while it is a member, and then those who are neither suspended nor leaving,
// by rendezvous hashing. So a change of the roster never changes the order of two members, and each keeps as
// many streams as any other.
std::vector<MemberId> rank_keepers(const Roster& roster, MemberId origin, std::size_t count);

}  // namespace tallyrun::ledger
